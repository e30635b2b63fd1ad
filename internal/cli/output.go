package cli

import (
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/term"
)

// printResult prints result as one line of JSON with --json, and otherwise one
// formatted line with control characters escaped.
func (o *globalOptions) printResult(command *cobra.Command, result any, format string, args ...any) error {
	if o.json {
		return printJSON(command.OutOrStdout(), result)
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), escapeText(fmt.Sprintf(format, args...)))
	return err
}

// printRows prints result with --json, and otherwise rows as a table.
func (o *globalOptions) printRows(command *cobra.Command, result any, rows [][]any) error {
	if o.json {
		return printJSON(command.OutOrStdout(), result)
	}
	return printTable(command.OutOrStdout(), rows)
}

// printTable prints rows in aligned columns, with control characters escaped.
func printTable(output io.Writer, rows [][]any) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		cells := make([]string, len(row))
		for index, cell := range row {
			cells[index] = escapeText(fmt.Sprint(cell))
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	return table.Flush()
}

func formatSize(sizeBytes uint64) string { return humanize.IBytes(sizeBytes) }

// escapeText replaces invalid UTF-8 and every character that is not graphic
// with its Go escape sequence, so that text cannot control a terminal.
func escapeText(text string) string {
	if !strings.ContainsFunc(text, func(character rune) bool { return character < ' ' || character > '~' }) {
		return text
	}
	var escaped strings.Builder
	for len(text) > 0 {
		character, width := utf8.DecodeRuneInString(text)
		if strconv.IsGraphic(character) && (character != utf8.RuneError || width > 1) {
			escaped.WriteString(text[:width])
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteToASCII(text[:width]), `"`))
		}
		text = text[width:]
	}
	return escaped.String()
}

// escapeLines is escapeText that keeps line feeds and expands tabs.
func escapeLines(text string) string {
	lines := strings.Split(strings.TrimSpace(text), "\n")
	for index, line := range lines {
		lines[index] = escapeText(strings.ReplaceAll(line, "\t", "    "))
	}
	return strings.Join(lines, "\n")
}

func isTerminal(output io.Writer) bool {
	file, ok := output.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}
