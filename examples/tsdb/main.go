// Command tsdb is a small replicated time-series store that uses sidelog as its
// write-ahead log and Pebble as its local store. See README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/milvale/sidelog/client"
)

const usage = `usage: tsdb [--addr HOST:PORT,...] [--node HOST:PORT] [--database NAME] [--cert-dir DIR [--cert-name NAME]] COMMAND
  replica --name NAME --dir DIR [--listen ADDR] [--checkpoint-interval N] [--snapshot-bytes N]
  write            add the CSV rows series,time,value from standard input
  import --job-id ID FILE...
                   add CSV files as SSTables; a rerun with the same ID adds nothing twice
  split SERIES     divide the range that contains SERIES`

const connectTimeout = 15 * time.Second

func main() {
	if err := run(context.Background(), os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "tsdb:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, args []string) error {
	flags := flag.NewFlagSet("tsdb", flag.ExitOnError)
	flags.Usage = func() { fmt.Fprintln(os.Stderr, usage) }
	addresses := flags.String("addr", "127.0.0.1:7400", "sidelog nodes")
	nodeAddress := flags.String("node", "", "advertised address of the node on this machine; a replica then follows only that node's ranges, and links their files")
	database := flags.String("database", "tsdb", "name of the root range's group")
	certDirectory := flags.String("cert-dir", "", "enables TLS with the certificates in this directory")
	certName := flags.String("cert-name", "admin", "name of the client certificate")
	_ = flags.Parse(args) // It exits on an error.
	command := map[string]func(context.Context, *keyRange, []string) error{
		"replica": func(ctx context.Context, root *keyRange, args []string) error {
			return runReplica(ctx, root, *nodeAddress, args)
		},
		"write": runWrite, "import": runImport, "split": runSplit,
	}[flags.Arg(0)]
	isGlobalFlag := func(arg string) bool {
		name, _, _ := strings.Cut(arg, "=")
		return strings.HasPrefix(name, "--") && flags.Lookup(name[2:]) != nil
	}
	if command == nil || slices.ContainsFunc(flags.Args(), isGlobalFlag) {
		return errors.New(usage)
	}

	tlsConfig, err := loadTLSConfig(*certDirectory, *certName)
	if err != nil {
		return fmt.Errorf("load --cert-dir: %w", err)
	}
	c, err := client.New(client.Config{Addresses: strings.Split(*addresses, ","), LocalAddress: *nodeAddress, TLS: tlsConfig})
	if err != nil {
		return err
	}
	defer c.Close()
	connectContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	root, err := openRange(connectContext, c, *database, "")
	if err != nil {
		return err
	}
	return command(ctx, root, flags.Args()[1:])
}

// runReplica serves until it fails or is killed: the store needs no clean shutdown.
func runReplica(ctx context.Context, root *keyRange, nodeAddress string, args []string) error {
	flags := flag.NewFlagSet("replica", flag.ExitOnError)
	name := flags.String("name", "", "cursor name, unique to this replica")
	directory := flags.String("dir", "", "data directory")
	address := flags.String("listen", "127.0.0.1:0", "HTTP address")
	interval := flags.Uint64("checkpoint-interval", 1000, "records between the moves of a range's cursor")
	snapshotBytes := flags.Uint64("snapshot-bytes", 16<<20, "least bytes of records between the snapshots of a range")
	_ = flags.Parse(args) // It exits on an error.
	if *name == "" || *directory == "" || *interval < 10 {
		return errors.New("replica needs --name, --dir and a --checkpoint-interval of at least 10")
	}
	store, err := openStore(*directory)
	if err == nil {
		err = store.bindDatabase(root.group.Name())
	}
	if err != nil {
		return fmt.Errorf("open store in %s: %w", *directory, err)
	}
	listener, err := net.Listen("tcp", *address)
	if err != nil {
		return err
	}
	fmt.Printf("http://%s/query\n", listener.Addr())

	p := &replica{name: *name, store: store, checkpointInterval: *interval, minSnapshotIntervalBytes: *snapshotBytes}
	failures := make(chan error, 3)
	if nodeAddress != "" {
		p.assignment = newAssignment()
		go func() { failures <- p.assignment.watch(ctx, root.client, root.group.Name(), nodeAddress) }()
	}
	routes := http.NewServeMux()
	routes.Handle("GET /query", p.handleQuery(root))
	go func() { failures <- http.Serve(listener, routes) }()
	go func() { failures <- p.follow(ctx, root) }()
	return <-failures
}

func runWrite(ctx context.Context, root *keyRange, args []string) error {
	if len(args) != 0 {
		return errors.New("write takes no arguments: it reads standard input")
	}
	points, err := readPoints(os.Stdin)
	if err != nil {
		return fmt.Errorf("read standard input: %w", err)
	}
	return root.write(ctx, points)
}

func runImport(ctx context.Context, root *keyRange, args []string) error {
	flags := flag.NewFlagSet("import", flag.ExitOnError)
	jobID := flags.String("job-id", "", "names this set of files, such as host7-2027-01-31")
	_ = flags.Parse(args) // It exits on an error.
	if *jobID == "" || flags.NArg() == 0 {
		return errors.New("import needs --job-id and at least one FILE")
	}
	inputs, err := identifyInputs(flags.Args())
	if err != nil {
		return err
	}
	directory, err := makeTempDirectory("tsdb-input-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	for i := range inputs {
		err := inputs[i].copyTo(filepath.Join(directory, fmt.Sprintf("%d.csv", i)))
		if err == nil && inputs[i].id == pipeID {
			err = root.checkNoEarlierPipe(ctx, *jobID, inputs[i])
		}
		if err != nil {
			return err
		}
	}
	return root.importFiles(ctx, *jobID, inputs, func(path string, r *keyRange, result client.ImportResult) {
		fmt.Printf("%q range=%s offset=%d duplicate=%t\n", path, r.group.Name(), result.Offset, result.Duplicate)
	})
}

func runSplit(ctx context.Context, root *keyRange, args []string) error {
	if len(args) != 1 {
		return errors.New("split needs one SERIES")
	}
	if err := validateSeries(args[0]); err != nil {
		return err
	}
	return root.split(ctx, args[0])
}
