// Command sidelog is the server and the command-line client of a replicated log
// that stores large records as side files.
package main

import (
	"os"

	"github.com/milvale/sidelog/internal/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:])) }
