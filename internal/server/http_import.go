package server

import (
	"math"
	"net/url"

	"github.com/milvale/sidelog/api"
)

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
	if text := header.Get(importSharesNameHeader); text != "" {
		file.SharesName = c.convertBool(importSharesNameHeader, text)
	}
	if text := header.Get(importNameIsIDHeader); text != "" {
		file.NameIsId = c.convertBool(importNameIsIDHeader, text)
	}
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
