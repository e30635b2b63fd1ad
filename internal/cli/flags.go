package cli

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/milvale/sidelog/internal/localfile"
	"github.com/milvale/sidelog/internal/localpath"
)

const (
	// commandLineOnly is the annotation of a flag that applyEnvironment skips.
	commandLineOnly = "command-line-only"
	// repeatable is the annotation of a flag that collects its values although it is no pflag.SliceValue.
	repeatable = "repeatable"
)

// excludedFlags holds the flags that cannot be combined with each key, in any command that has both.
var excludedFlags = map[string][]string{
	"from":            {"from-time"},
	"raw":             {"json", "no-data", "output-dir"},
	"no-data":         {"output-dir"},
	"keep-all":        {"truncate-consumed", "max-bytes", "drop-oldest", "max-age", "cluster-default"},
	"cluster-default": {"truncate-consumed", "max-bytes", "drop-oldest", "max-age"},
}

// checkRepeatedFlags fails if args give two different values to a flag of command that takes one, because pflag drops the first.
//
// For `serve` it checks only the directories: `dev` and --serve-arg append to a generated command line in order to override it.
func checkRepeatedFlags(command *cobra.Command, args []string) error {
	flags, values := pflag.NewFlagSet("", pflag.ContinueOnError), map[string]string{}
	flags.SetOutput(io.Discard)
	flags.AddFlagSet(command.Flags())
	return flags.ParseAll(args, func(flag *pflag.Flag, value string) error {
		_, isList := flag.Value.(pflag.SliceValue)
		if isList || flag.Annotations[repeatable] != nil || command.Name() == "serve" && !isDirectoryFlag(flag) {
			return nil
		}
		if first, isSet := values[flag.Name]; isSet && first != value {
			return fmt.Errorf("--%s takes one value, but is given as both %q and %q", flag.Name, first, value)
		}
		values[flag.Name] = value
		return nil
	})
}

func isDirectoryFlag(flag *pflag.Flag) bool {
	return flag.Name == "dir" || strings.HasSuffix(flag.Name, "-dir")
}

// findOverriddenFlags returns the names of the flags that the command line excludes.
func findOverriddenFlags(flags *pflag.FlagSet) map[string]bool {
	isSet := map[string]bool{}
	flags.Visit(func(flag *pflag.Flag) {
		// --raw=false excludes nothing, but any start position does.
		isSet[flag.Name] = flag.Value.String() != flag.DefValue || flag.Name == "from" || flag.Name == "from-time"
	})
	// --remaining does not override SIDELOG_DRY_RUN, because that would turn a dry run into an import.
	isOverridden := map[string]bool{"remaining": isSet["dry-run"]}
	for name, others := range excludedFlags {
		for _, other := range others {
			isOverridden[name] = isOverridden[name] || isSet[other]
			isOverridden[other] = isOverridden[other] || isSet[name]
		}
	}
	return isOverridden
}

// applyEnvironment sets each flag that the command line neither has nor excludes from its
// SIDELOG_* variable, and marks it as changed. An empty variable is ignored.
func applyEnvironment(flags *pflag.FlagSet) error {
	var errs []error
	isOverridden := findOverriddenFlags(flags)
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := "SIDELOG_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := os.Getenv(variable); value != "" && !flag.Changed && !isOverridden[flag.Name] && flag.Annotations[commandLineOnly] == nil {
			if err := flags.Set(flag.Name, value); err != nil {
				errs = append(errs, fmt.Errorf("environment variable %s: %w", variable, err))
			}
		}
	})
	return errors.Join(errs...)
}

// ignoreEnvironment protects a flag from a variable that is set for another command's flag of that name.
func ignoreEnvironment(flags *pflag.FlagSet, name string) {
	flag := flags.Lookup(name)
	flag.Annotations, flag.Usage = map[string][]string{commandLineOnly: {"true"}}, flag.Usage+" (not read from the environment)"
}

// resolveDirectoryFlags applies resolveDirectoryFlag to --dir and --*-dir.
func resolveDirectoryFlags(flags *pflag.FlagSet) error {
	var errs []error
	flags.Visit(func(flag *pflag.Flag) {
		if flag.Value.String() != "" && isDirectoryFlag(flag) {
			if err := resolveDirectoryFlag(flag); err != nil {
				errs = append(errs, fmt.Errorf("invalid --%s: %w", flag.Name, err))
			}
		}
	})
	return errors.Join(errs...)
}

// resolveDirectoryFlag refuses a URL, which would create a local directory such as "s3:".
// It resolves a symbolic link before "..", which filepath.Join would remove.
func resolveDirectoryFlag(flag *pflag.Flag) error {
	path := flag.Value.String()
	resolvedPath, lexicalPath := localpath.CleanDirectory(path), filepath.Clean(path)
	if err := localfile.ValidatePath(path); err != nil || resolvedPath == lexicalPath {
		return err
	}
	// An earlier release kept its store in lexicalPath. The node must not start on an empty directory instead.
	if lexicalInfo, err := os.Stat(lexicalPath); err == nil && flag.Name == "dir" {
		if resolvedInfo, _ := os.Stat(resolvedPath); !os.SameFile(lexicalInfo, resolvedInfo) {
			return fmt.Errorf("%q is %q, but earlier releases used %q, which exists; pass one of those two paths", path, resolvedPath, lexicalPath)
		}
	}
	return flag.Value.Set(resolvedPath)
}

// sizeValue is a flag that holds a number of bytes. 64MiB and 64m are 64 << 20;
// 64MB is 64,000,000.
type sizeValue int64

// addSizeFlag defines a size flag, like pflag.FlagSet.Int64Var.
func addSizeFlag(flags *pflag.FlagSet, sizeBytes *int64, name string, defaultBytes int64, usage string) {
	*sizeBytes = defaultBytes
	flags.Var((*sizeValue)(sizeBytes), name, usage)
}

func (v *sizeValue) Set(text string) error {
	normalized := strings.ToLower(strings.TrimSpace(text))
	if strings.TrimRight(normalized, "kmgtp") != normalized {
		normalized += "ib"
	}
	sizeBytes, err := humanize.ParseBytes(normalized)
	// humanize ignores commas, which would read 1,5g as 15 GiB.
	if err != nil || sizeBytes > math.MaxInt64 || strings.Contains(text, ",") {
		return errors.New("expected a size such as 4096, 64MiB, 64MB or 64m")
	}
	*v = sizeValue(sizeBytes)
	return nil
}

func (v *sizeValue) String() string {
	if *v == 0 {
		return "0"
	}
	return formatSize(uint64(*v))
}

func (*sizeValue) Type() string { return "size" }

// rateValue is a flag that holds MiB/s. It also accepts a size with a unit, per second.
type rateValue float64

func (v *rateValue) Set(text string) error {
	rateMiB, err := strconv.ParseFloat(text, 64)
	if err != nil {
		var size sizeValue
		if size.Set(text) != nil {
			return errors.New("expected MiB/s such as 200, or a size per second such as 1GiB")
		}
		rateMiB = float64(size) / (1 << 20)
	}
	*v = rateValue(rateMiB)
	return nil
}

func (v *rateValue) String() string { return strconv.FormatFloat(float64(*v), 'f', -1, 64) }

func (*rateValue) Type() string { return "rate" }

func addConsistencyFlag(flags *pflag.FlagSet, isFollower *bool) {
	flags.Func("consistency", "`level` of a read: leader (linearizable; the default) or follower (any replica; may lag)", func(text string) error {
		if *isFollower = text == "follower"; !*isFollower && text != "leader" {
			return errors.New("expected leader or follower")
		}
		return nil
	})
}

// offsetValue is a flag that holds a decimal offset. pflag's own integers read a
// leading zero as octal, and the file names of --output-dir have leading zeros.
type offsetValue uint64

func addOffsetFlag(flags *pflag.FlagSet, offset *uint64, name, usage string) {
	flags.Var((*offsetValue)(offset), name, usage)
}

func (v *offsetValue) Set(text string) error {
	offset, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return errors.New("expected a decimal offset of at least 0")
	}
	*v = offsetValue(offset)
	return nil
}

func (v *offsetValue) String() string { return strconv.FormatUint(uint64(*v), 10) }

func (*offsetValue) Type() string { return "offset" }

// decimalValue is one of pflag's integers, without the octal meaning of a leading zero.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	if number, err := strconv.ParseUint(text, 10, 64); err == nil {
		text = strconv.FormatUint(number, 10)
	}
	return v.Value.Set(text)
}

// useDecimalIntegers applies decimalValue to the flags of command and its subcommands.
func useDecimalIntegers(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if slices.Contains([]string{"int", "int64", "uint32", "uint64"}, flag.Value.Type()) {
			flag.Value = decimalValue{flag.Value}
		}
	})
	for _, subcommand := range command.Commands() {
		useDecimalIntegers(subcommand)
	}
}

func addEpochFlag(flags *pflag.FlagSet, epoch *uint64) {
	flags.Uint64Var(epoch, "epoch", 0, "the group's writer epoch, if it has been fenced")
}
