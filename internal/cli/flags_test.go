package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func TestSizeValue(t *testing.T) {
	for text, expectedBytes := range map[string]int64{
		"0": 0, "4096": 4096, "64MiB": 64 << 20, "64MB": 64_000_000, "64m": 64 << 20, "64M": 64 << 20,
		"64 mib": 64 << 20, "1.5g": 3 << 29, "2TiB": 2 << 40, "10b": 10,
	} {
		var size sizeValue
		require.NoError(t, size.Set(text), text)
		require.EqualValues(t, expectedBytes, size, text)
	}
	for _, text := range []string{"", "m", "-1", "1,5g", "64 apples", "9EiB", "1e3"} {
		var size sizeValue
		require.ErrorContains(t, size.Set(text), "expected a size", text)
	}
}

func TestRateValue(t *testing.T) {
	for text, expectedMiB := range map[string]float64{"0": 0, "200": 200, "0.5": 0.5, "20m": 20, "1GiB": 1024} {
		var rate rateValue
		require.NoError(t, rate.Set(text), text)
		require.EqualValues(t, expectedMiB, rate, text)
	}
	require.ErrorContains(t, new(rateValue).Set("fast"), "expected MiB/s")
}

func TestOffsetValueIsDecimal(t *testing.T) {
	var offset offsetValue
	require.NoError(t, offset.Set("00000000000000000010"))
	require.EqualValues(t, 10, offset)
	require.Error(t, offset.Set("-1"))
}

func TestIntegerFlagsWithLeadingZerosAreDecimal(t *testing.T) {
	for flagName, path := range map[string][]string{"before-offset": {"recover", "group"}, "epoch": {"append"}, "keep-last": {"generation", "prune"}} {
		command, _, err := newRootCommand().Find(path)
		require.NoError(t, err)
		for text, expected := range map[string]string{"0100": "100", "009": "9", "00": "0", "7": "7"} {
			require.NoError(t, command.Flags().Set(flagName, text))
			require.Equal(t, expected, command.Flags().Lookup(flagName).Value.String(), "--%s %s", flagName, text)
		}
	}
}

func TestEveryFlagWithOneValueRefusesASecond(t *testing.T) {
	refusalCount := 0
	var checkCommand func(command *cobra.Command)
	checkCommand = func(command *cobra.Command) {
		require.NoError(t, command.ParseFlags(nil)) // Adds the inherited flags.
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			check := func(first, second string) error {
				return checkRepeatedFlags(command, append(strings.Fields(command.CommandPath())[1:], "--"+flag.Name+"="+first, "--"+flag.Name+"="+second))
			}
			description := command.CommandPath() + " --" + flag.Name
			require.NoError(t, check("1", "1"), description)
			_, isList := flag.Value.(pflag.SliceValue)
			if isList || flag.Name == "serve-arg" || command.Name() == "serve" && !strings.HasSuffix(flag.Name, "dir") {
				require.NoError(t, check("1", "0"), description)
				return
			}
			refusalCount++
			require.EqualError(t, check("1", "0"), "--"+flag.Name+` takes one value, but is given as both "1" and "0"`, description)
		})
		for _, subcommand := range command.Commands() {
			checkCommand(subcommand)
		}
	}
	checkCommand(newRootCommand())
	require.Greater(t, refusalCount, 200)
}

func TestRepeatedFlagStopsTheCommand(t *testing.T) {
	for _, args := range []string{"import g p --job-id a --job-id=b", "--json truncate g --before 1 --json=false", "group create g --replicas 3 --replicas 5"} {
		require.ErrorContains(t, newRootCommand(strings.Fields(args+" --addr=127.0.0.1:0")...).Execute(), "takes one value", args)
	}
	command, _, err := newRootCommand().Find([]string{"dev"})
	require.NoError(t, err)
	require.NoError(t, checkRepeatedFlags(command, strings.Fields("dev --max-disk 1g -- --max-disk 2g")), "the flags after -- are those of serve")
}

func TestApplyEnvironment(t *testing.T) {
	t.Setenv("SIDELOG_MAX_DISK", "1g")
	t.Setenv("SIDELOG_JOIN", "a:1,b:2")
	flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
	var maxDiskBytes int64
	addSizeFlag(flags, &maxDiskBytes, "max-disk", 0, "")
	join := flags.StringSlice("join", nil, "")
	require.NoError(t, flags.Parse([]string{"--join", "c:3"}))

	require.NoError(t, applyEnvironment(flags))
	require.EqualValues(t, 1<<30, maxDiskBytes)
	require.Equal(t, []string{"c:3"}, *join, "the command line overrides the environment")

	t.Setenv("SIDELOG_NODES", "many")
	flags.Int("nodes", 3, "")
	require.ErrorContains(t, applyEnvironment(flags), "SIDELOG_NODES")
}

func TestCommandLineOverridesVariableOfExcludedFlag(t *testing.T) {
	for _, test := range []struct {
		args, flagName, value string
		isApplied             bool
	}{
		{"read g --from-time=1h", "from", "1", false},
		{"read g --from=1", "from-time", "1h", false},
		{"read g --raw", "json", "true", false},
		{"read g --json", "raw", "true", false},
		{"read g --no-data", "output-dir", "out", false},
		{"read g --output-dir=out", "raw", "true", false},
		{"retention set --keep-all", "max-age", "1h", false},
		{"group set g --max-age=1h", "keep-all", "true", false},
		{"group set g --cluster-default", "keep-all", "true", false},
		{"import g p --dry-run", "remaining", "left.csv", false},
		{"import g p --remaining=left.csv", "dry-run", "true", true},
		{"read g --raw=false", "json", "true", true},
		{"group set g --max-age=0", "keep-all", "true", true},
		{"group set g --max-bytes=0", "keep-all", "true", true},
	} {
		t.Run(test.args, func(t *testing.T) {
			t.Setenv("SIDELOG_"+strings.ToUpper(strings.ReplaceAll(test.flagName, "-", "_")), test.value)
			command, args, err := newRootCommand().Find(strings.Fields(test.args))
			require.NoError(t, err)
			require.NoError(t, command.ParseFlags(args))
			require.NoError(t, applyEnvironment(command.Flags()))
			require.Equal(t, test.isApplied, command.Flags().Changed(test.flagName))
		})
	}
}

func TestDirectoryFlagResolvesLinkBeforeParent(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, directory := range []string{"releases/7", "data"} {
		require.NoError(t, os.MkdirAll(directory, 0o755))
	}
	require.NoError(t, os.Symlink("releases/7", "current"))
	resolveFlag := func(name, path string) (string, error) {
		flags := pflag.NewFlagSet("", pflag.ContinueOnError)
		value := flags.String(name, "", "")
		require.NoError(t, flags.Set(name, path))
		err := resolveDirectoryFlags(flags)
		return *value, err
	}
	for _, test := range []struct{ name, path, expectedPath string }{
		{"output-dir", "current/../data", "releases/data"},
		{"output-dir", "missing/../current/../data", "releases/data"},
		{"cert-dir", "current/missing/../../certs", "releases/certs"},
		{"dir", "current/../store", "releases/store"},
		{"dir", "current/../../data", "data"},
		{"dir", "releases/../data/", "releases/../data/"},
	} {
		path, err := resolveFlag(test.name, test.path)
		require.NoError(t, err, test)
		require.Equal(t, test.expectedPath, path, test)
	}
	_, err := resolveFlag("dir", "current/../data")
	require.ErrorContains(t, err, `earlier releases used "data"`)
}
