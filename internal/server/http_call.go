package server

import (
	"cmp"
	"context"
	"encoding/hex"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/milvale/sidelog/api"
)

// call is one HTTP API request. Its parse methods record the first invalid
// parameter, which authorize then returns, so a handler builds its request
// message in one expression.
type call struct {
	*instance
	writer  http.ResponseWriter
	request *http.Request
	caller  *session
	// group and groupID name the group in the path. groupID is 0 unless pinned.
	group   string
	groupID uint64
	// hopCount is the number of nodes that have passed this request on.
	hopCount uint64
	// method and message are the equivalent gRPC call, once authorize has seen it.
	method  string
	message any

	// unparsed holds the query parameters that no parse method has consumed.
	unparsed   url.Values
	parseError error
}

// parseQuery refuses a malformed parameter, which URL.Query would drop.
func parseQuery(r *http.Request) (url.Values, error) {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "invalid query string: %v", err)
	}
	return query, nil
}

func newCall(current *instance, w http.ResponseWriter, r *http.Request) (*call, error) {
	query, err := parseQuery(r)
	if err != nil {
		return nil, err
	}
	c := &call{instance: current, writer: w, request: r, caller: getSession(r.Context()), group: r.PathValue("name"), unparsed: query}
	c.hopCount = c.parseUint(hopParameter)
	query.Del(clusterIDParameter) // guardHTTPCluster has checked it.
	if c.group != "" {
		c.groupID = c.parseUint("group_id")
	}
	return c, nil
}

// authorize applies the rule of the equivalent gRPC method, and then rejects
// invalid and unknown parameters, and any in a body: a misspelled expected_offset must not turn a
// conditional append into an unconditional one.
func (c *call) authorize(method string, request any) error {
	c.method, c.message = method, request
	if err := authorizeRPC(c.caller, method, request); err != nil {
		return err
	}
	for name := range c.unparsed {
		c.recordParseError("unknown query parameter %.100q", name)
	}
	// Some clients always send an empty JSON object.
	if sizeBytes := c.request.ContentLength; c.request.Method != http.MethodGet && method != api.Log_Append_FullMethodName && (sizeBytes < 0 || sizeBytes > int64(len("{}"))) {
		c.recordParseError("the request must have no body: its parameters go in the query string")
	}
	if c.parseError != nil || !isDestructive(request) {
		return c.parseError
	}
	ctx, err := c.server.auditStart(c.request.Context(), method, request)
	c.request = c.request.WithContext(ctx)
	return err
}

func (c *call) newContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(c.request.Context(), requestTimeout)
}

func (c *call) recordParseError(format string, args ...any) {
	if c.parseError == nil {
		c.parseError = api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, format, args...)
	}
}

func (c *call) takeParameter(name string) (value string, present bool) {
	values, present := c.unparsed[name]
	if !present {
		return "", false
	}
	delete(c.unparsed, name)
	if len(values) > 1 {
		c.recordParseError("query parameter %s is given %d times", name, len(values))
	}
	return values[0], true
}

func (c *call) parseString(name string) string {
	value, _ := c.takeParameter(name)
	return value
}

func (c *call) convertUint(name, text string) uint64 {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		c.recordParseError("invalid %s %.100q: expected a non-negative integer", name, text)
	}
	return value
}

func (c *call) parseOptionalUint(name string) *uint64 {
	if text, present := c.takeParameter(name); present {
		return new(c.convertUint(name, text))
	}
	return nil
}

// parseUint returns 0 if the parameter is absent.
func (c *call) parseUint(name string) uint64 {
	if value := c.parseOptionalUint(name); value != nil {
		return *value
	}
	return 0
}

func (c *call) parseRequiredUint(name string) uint64 {
	if !c.unparsed.Has(name) {
		c.recordParseError("query parameter %s is required", name)
	}
	return c.parseUint(name)
}

// parseCursorName validates the name before routing, so that no redirect has a path that a client would resolve to the group's.
func (c *call) parseCursorName() string {
	name := c.request.PathValue("cursor")
	c.parseError = cmp.Or(c.parseError, api.ValidateName("cursor", name))
	return name
}

// parseBool accepts a bare name as true. An empty value, such as an unset shell variable, is an
// error, except after a hop: getForwardURL encodes a bare name in that way.
func (c *call) parseBool(name string) bool {
	text, present := c.takeParameter(name)
	if !present || text == "" && (c.hopCount > 0 || slices.Contains(strings.Split(c.request.URL.RawQuery, "&"), name)) {
		return present
	}
	return c.convertBool(name, text)
}

func (c *call) convertBool(name, text string) bool {
	value, err := strconv.ParseBool(text)
	if err != nil {
		c.recordParseError("invalid %s %.100q: expected true or false", name, text)
	}
	return value
}

func (c *call) parseConsistency() api.Consistency {
	text := c.parseString("consistency")
	if text == "follower" {
		return api.Consistency_CONSISTENCY_FOLLOWER
	}
	if text != "" && text != "leader" {
		c.recordParseError("invalid consistency %.100q: expected leader or follower", text)
	}
	return api.Consistency_CONSISTENCY_LEADER
}

// parseEpoch reads the writer epoch from the header or the query parameter.
func (c *call) parseEpoch() uint64 {
	if text := c.request.Header.Get(epochHeader); text != "" {
		if c.unparsed.Has("epoch") {
			c.recordParseError("the epoch is given both as %s and as a query parameter", epochHeader)
		}
		return c.convertUint(epochHeader, text)
	}
	return c.parseUint("epoch")
}

func (c *call) parseDigest() []byte {
	text := c.request.Header.Get(digestHeader)
	if text == "" {
		return nil
	}
	digest, err := hex.DecodeString(text)
	if err != nil || len(digest) != api.DigestBytes {
		c.recordParseError("invalid %s %.100q: expected an XXH3-128 as %d hexadecimal digits", digestHeader, text, 2*api.DigestBytes)
	}
	return digest
}

// The headers that identify an imported file. Their texts are percent-encoded.
const (
	jobIDHeader               = "Sidelog-Job-Id"
	importNameHeader          = "Sidelog-Import-Name"
	importSourceHeader        = "Sidelog-Import-Source"
	importAliasHeader         = "Sidelog-Import-Alias"
	importCopyHeader          = "Sidelog-Import-Copy"
	importSharesNameHeader    = "Sidelog-Import-Shares-Name"
	importNameIsIDHeader      = "Sidelog-Import-Name-Is-Id"
	importCorrectsHeader      = "Sidelog-Import-Corrects-Offset"
	importCheckedOffsetHeader = "Sidelog-Import-Checked-Offset"
	importRunIDHeader         = "Sidelog-Import-Run-Id"
)

func (c *call) parseEscapedHeader(name string) []byte {
	return c.unescapeHeader(name, c.request.Header.Get(name))
}

func (c *call) unescapeHeader(name, text string) []byte {
	value, err := url.PathUnescape(text)
	if err != nil {
		c.recordParseError("invalid %s: expected percent-encoded bytes: %v", name, err)
	}
	return []byte(value)
}

// parseUintHeader returns nil if the header is absent.
func (c *call) parseUintHeader(name string) *uint64 {
	if text := c.request.Header.Get(name); text != "" {
		return new(c.convertUint(name, text))
	}
	return nil
}

func (c *call) parseBoolHeader(name string) bool {
	return c.convertBool(name, cmp.Or(c.request.Header.Get(name), "false"))
}

// parseImportFile returns nil if the request is not part of an import.
func (c *call) parseImportFile() *api.ImportFile {
	header := c.request.Header
	file := &api.ImportFile{Name: c.parseEscapedHeader(importNameHeader), Source: c.parseEscapedHeader(importSourceHeader)}
	for _, alias := range header.Values(importAliasHeader) {
		file.Aliases = append(file.Aliases, c.unescapeHeader(importAliasHeader, alias))
	}
	if text := header.Get(importCopyHeader); text != "" {
		copyIndex := c.convertUint(importCopyHeader, text)
		if file.Copy = uint32(copyIndex); copyIndex > math.MaxUint32 {
			c.recordParseError("invalid %s %d: expected at most %d", importCopyHeader, copyIndex, uint32(math.MaxUint32))
		}
	}
	file.SharesName, file.NameIsId = c.parseBoolHeader(importSharesNameHeader), c.parseBoolHeader(importNameIsIDHeader)
	file.CorrectsOffset = c.parseUintHeader(importCorrectsHeader)
	if runID := c.parseUintHeader(importRunIDHeader); runID != nil {
		file.RunId = *runID
	}
	// A mistake in these headers must not turn an import into an append that a rerun repeats.
	switch isImport := len(file.Name) > 0; {
	case isImport && header.Get(idempotencyKeyHeader) != "":
		c.recordParseError("%s and %s exclude each other", importNameHeader, idempotencyKeyHeader)
	case isImport:
		return file
	case file.SizeVT() > 0 || header.Values(importNameHeader) != nil || header.Get(importCheckedOffsetHeader) != "":
		c.recordParseError("an imported file needs a non-empty %s", importNameHeader)
	}
	return nil
}
