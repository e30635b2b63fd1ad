package manual

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
)

var (
	flagPattern       = regexp.MustCompile(`(?:^|\s)(--[a-z][a-z0-9-]*)`)
	subcommandPattern = regexp.MustCompile(`(?m)^  ([a-z-]+) `)
	// invocationPattern captures the arguments of the binary, up to the end of the shell command or the separator of dev.
	invocationPattern = regexp.MustCompile(`(?m)(?:^|[\s(]|\./cmd/)sidelog ([a-z].*?)(?: -- | [#|&]|[;)]|$)`)
)

// commandHelp is what `sidelog COMMAND --help` lists.
type commandHelp struct {
	flags       []string
	subcommands map[string]commandHelp
}

func listFlags(text string) (flags []string) {
	for _, match := range flagPattern.FindAllStringSubmatch(text, -1) {
		flags = append(flags, match[1])
	}
	return flags
}

func readHelp(sh clitest.Shell, command ...string) commandHelp {
	description, flags, _ := strings.Cut(sh.Run(slices.Concat(command, []string{"--help"})...), "\nFlags:")
	help := commandHelp{flags: listFlags(flags), subcommands: map[string]commandHelp{}}
	_, subcommands, _ := strings.Cut(description, "Available Commands:")
	for _, match := range subcommandPattern.FindAllStringSubmatch(subcommands, -1) {
		help.subcommands[match[1]] = readHelp(sh, slices.Concat(command, match[1:])...)
	}
	return help
}

// hasFlag reports whether the command or any command below it has the flag.
func (h commandHelp) hasFlag(flag string) bool {
	for _, subcommand := range h.subcommands {
		if subcommand.hasFlag(flag) {
			return true
		}
	}
	return slices.Contains(h.flags, flag)
}

// checkArguments checks the subcommands and the flags of one invocation.
func (h commandHelp) checkArguments(t *testing.T, pageName, arguments string) {
	for word := range strings.FieldsSeq(arguments) {
		if len(h.subcommands) == 0 || strings.HasPrefix(word, "-") {
			break
		}
		subcommand, exists := h.subcommands[word]
		if !assert.True(t, exists, "%s: sidelog %s has no command %s", pageName, arguments, word) {
			return
		}
		h = subcommand
	}
	for _, flag := range listFlags(arguments) {
		assert.True(t, slices.Contains(h.flags, flag), "%s: sidelog %s has no flag %s", pageName, arguments, flag)
	}
}

func TestCommandsAndFlagsExist(t *testing.T) {
	devtest.RunInParallel(t)
	help, invocationCount := readHelp(clitest.Shell{T: t}), 0
	for name, page := range readFiles(t, ".md") {
		if name != "README.md" && !strings.HasPrefix(name, "docs/") {
			continue
		}
		var snippets []string
		for _, block := range codeBlockPattern.FindAllStringSubmatch(page, -1) {
			if block[1] == "sh" || block[1] == "console" {
				snippets = append(snippets, strings.ReplaceAll(block[2], "\\\n", " "))
			}
		}
		for _, code := range inlineCodePattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(page, ""), -1) {
			// Inline code can omit the binary's name, or the whole command.
			firstWord, _, _ := strings.Cut(code[1], " ")
			if _, isCommand := help.subcommands[firstWord]; isCommand && strings.Contains(code[1], " --") {
				help.checkArguments(t, name, strings.Split(code[1], " -- ")[0])
			} else if strings.HasPrefix(firstWord, "--") {
				for _, flag := range listFlags(code[1]) {
					assert.True(t, help.hasFlag(flag), "%s: no command has the flag %s", name, flag)
				}
			}
			snippets = append(snippets, code[1])
		}
		for _, invocation := range invocationPattern.FindAllStringSubmatch(strings.Join(snippets, "\n"), -1) {
			help.checkArguments(t, name, invocation[1])
			invocationCount++
		}
	}
	assert.Positive(t, invocationCount)
}
