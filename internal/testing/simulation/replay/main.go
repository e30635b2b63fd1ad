// Command replay runs seeds of the whole-node simulation so that they replay
// exactly. It builds the tests of internal/node with a Go runtime whose scheduler
// makes the same choices in every run, and gives each seed its own process.
package main

import (
	"bytes"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

type options struct {
	testName             string
	firstSeed, seedCount uint64
	printsLog, runsTwice bool
}

var traceHashPattern = regexp.MustCompile(`trace_hash=\w+`)

func main() {
	var o options
	flag.StringVar(&o.testName, "test", "TestRandomFaults", "name of a seeded test of internal/node")
	flag.Uint64Var(&o.firstSeed, "first-seed", 1, "first seed")
	flag.Uint64Var(&o.seedCount, "seed-count", 1, "number of seeds")
	flag.BoolVar(&o.printsLog, "print-log", false, "print the log of a seed that passes")
	flag.BoolVar(&o.runsTwice, "twice", false, "fail a seed unless a second run has the same trace")
	flag.Parse()
	if err := o.runSeeds(); err != nil {
		log.Fatal(err)
	}
}

func (o options) runSeeds() error {
	directory, err := os.MkdirTemp("", "sidelog-replay")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	binaryPath, err := buildTests(directory)
	if err != nil {
		return err
	}
	var failedCount atomic.Uint64
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := o.firstSeed; seed < o.firstSeed+o.seedCount; seed++ {
		runs.Go(func() error {
			output, err := o.checkSeed(binaryPath, seed)
			if err != nil {
				failedCount.Add(1)
				fmt.Printf("%sseed %d failed: %v\n", output, seed, err)
			} else if o.printsLog {
				fmt.Printf("%s", output)
			}
			return err
		})
	}
	if runs.Wait() != nil {
		return fmt.Errorf("%d of %d seeds failed", failedCount.Load(), o.seedCount)
	}
	fmt.Printf("%d seeds passed\n", o.seedCount)
	return nil
}

func buildTests(directory string) (binaryPath string, err error) {
	overlayPath, err := writeOverlay(directory)
	if err != nil {
		return "", err
	}
	binaryPath = filepath.Join(directory, "node.test")
	command := exec.Command("go", "test", "-c", "-vet=off", "-overlay", overlayPath, "-o", binaryPath, "github.com/milvale/sidelog/internal/node")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the tests: %w\n%s", err, output)
	}
	return binaryPath, nil
}

func (o options) checkSeed(binaryPath string, seed uint64) ([]byte, error) {
	output, err := o.runSeed(binaryPath, seed)
	if err != nil || !o.runsTwice {
		return output, err
	}
	secondOutput, err := o.runSeed(binaryPath, seed)
	if hash := traceHashPattern.Find(output); err == nil && (hash == nil || !bytes.Equal(hash, traceHashPattern.Find(secondOutput))) {
		return nil, fmt.Errorf("the first run has %q and the second %q", hash, traceHashPattern.Find(secondOutput))
	}
	return secondOutput, err
}

func (o options) runSeed(binaryPath string, seed uint64) ([]byte, error) {
	command := exec.Command(binaryPath, "-test.run=^"+o.testName+"$", "-test.v", "-test.timeout=30s", "-print-log", "-seed-count=1", fmt.Sprint("-first-seed=", seed))
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=off")
	return command.CombinedOutput()
}
