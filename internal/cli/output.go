package cli

import (
	"encoding/json"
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
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/milvale/sidelog/api"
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

// printJSON prints value as one line of JSON.
func printJSON(output io.Writer, value any) error {
	if message, ok := value.(proto.Message); ok {
		value = convertMessage(message)
	}
	return json.NewEncoder(output).Encode(value)
}

// convertMessage returns every field of message under its protobuf name, for
// encoding/json. protojson is not used because it quotes 64-bit numbers.
func convertMessage(message proto.Message) map[string]any {
	reflected := message.ProtoReflect()
	fields := reflected.Descriptor().Fields()
	object := make(map[string]any, fields.Len())
	for index := range fields.Len() {
		field := fields.Get(index)
		switch {
		case field.IsList():
			list := reflected.Get(field).List()
			elements := make([]any, list.Len())
			for elementIndex := range elements {
				elements[elementIndex] = convertValue(field, list.Get(elementIndex))
			}
			object[field.TextName()] = elements
		case field.HasPresence() && !reflected.Has(field):
			object[field.TextName()] = nil
		default:
			object[field.TextName()] = convertValue(field, reflected.Get(field))
		}
	}
	if node, isNode := message.(*api.NodeStatus); isNode && !node.HasMeasurements() {
		for _, name := range node.ListMeasurementFields() {
			if !reflected.Has(fields.ByTextName(name)) {
				object[name] = nil
			}
		}
	}
	return object
}

func convertValue(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return convertMessage(value.Message().Interface())
	case protoreflect.EnumKind:
		if enumValue := field.Enum().Values().ByNumber(value.Enum()); enumValue != nil {
			return formatEnumName(string(enumValue.Name()))
		}
		return value.Enum()
	case protoreflect.Fixed64Kind:
		// Random IDs use all 64 bits, which a parser that reads numbers as
		// floating point would round.
		return api.FormatID(value.Uint())
	default:
		return value.Interface()
	}
}

// formatEnumName converts NODE_STATE_ACTIVE to active. Error codes keep their prefix.
func formatEnumName(name string) string {
	for _, prefix := range []string{"NODE_STATE_", "JOB_STATE_", "PLACEMENT_"} {
		name = strings.TrimPrefix(name, prefix)
	}
	return strings.ToLower(name)
}
