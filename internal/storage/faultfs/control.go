package faultfs

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path"
	"time"

	"github.com/milvale/sidelog/internal/clock"
)

// ControlPath is where a server mounts the control handler.
const ControlPath = "/debug/faults/"

const (
	powerLossRoute  = "power-loss"
	setFaultsRoute  = "set"
	badBlocksRoute  = "bad-blocks"
	clockRoute      = "clock"
	maxControlBytes = 1 << 20
	// A browser cannot send this type to another origin without a preflight request.
	controlContentType = "application/json"
)

// NewControlHandler returns the handler for ControlPath:
//
//	POST set         replaces the active faults with the Faults in the JSON body
//	POST bad-blocks  adds the BadBlocks in the JSON body
//	POST clock       moves wall to offset_ns, in the JSON body, from the operating system's clock
//	POST power-loss  rewrites the disk, answers, and then calls exit
//
// File operations stay blocked while exit runs, so exit must not wait for them.
func NewControlHandler(fs *FS, wall *clock.Wall, exit func()) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		route := path.Base(r.URL.Path)
		switch {
		case route != setFaultsRoute && route != badBlocksRoute && route != clockRoute && route != powerLossRoute:
			http.NotFound(w, r)
		case r.Method != http.MethodPost:
			w.Header().Set("Allow", http.MethodPost)
			http.Error(w, "the method must be POST", http.StatusMethodNotAllowed)
		case r.Header.Get("Content-Type") != controlContentType:
			http.Error(w, "Content-Type must be "+controlContentType, http.StatusUnsupportedMediaType)
		case route == setFaultsRoute:
			serveSetting(w, r, fs.SetFaults)
		case route == badBlocksRoute:
			serveSetting(w, r, fs.AddBadBlocks)
		case route == clockRoute:
			serveSetting(w, r, func(fault clockFault) error {
				wall.SetOffset(fault.Offset)
				return nil
			})
		default:
			servePowerLoss(fs, w, exit)
		}
	})
}

type clockFault struct {
	Offset time.Duration `json:"offset_ns"`
}

// serveSetting passes the request's JSON body to apply.
func serveSetting[T any](w http.ResponseWriter, r *http.Request, apply func(T) error) {
	decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxControlBytes))
	decoder.DisallowUnknownFields()
	var setting T
	err := decoder.Decode(&setting)
	if err == nil {
		err = apply(setting)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func servePowerLoss(fs *FS, w http.ResponseWriter, exit func()) {
	fs.cutPower(func(err error) {
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		} else {
			w.WriteHeader(http.StatusNoContent)
		}
		// The process must exit even if the client has disconnected.
		_ = http.NewResponseController(w).Flush()
		exit()
	})
}

// Control is the client of one node's control handler.
type Control struct {
	address string
	client  *http.Client
}

// NewControl returns a client for the node at address (HOST:PORT), over plain HTTP.
func NewControl(address string) *Control {
	// A kept connection would be dead after each power loss.
	return &Control{address: address, client: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}}
}

// PowerLoss returns once the node's disk holds the crash image. The node then exits.
func (c *Control) PowerLoss(ctx context.Context) error {
	return c.postJSON(ctx, powerLossRoute, struct{}{})
}

// SetFaults replaces the node's active faults.
func (c *Control) SetFaults(ctx context.Context, faults Faults) error {
	return c.postJSON(ctx, setFaultsRoute, faults)
}

// AddBadBlocks makes blocks unreadable until the node restarts.
func (c *Control) AddBadBlocks(ctx context.Context, blocks []BadBlock) error {
	return c.postJSON(ctx, badBlocksRoute, blocks)
}

// SetClockOffset makes the node's wall clock differ from the machine's by offset, until the node restarts.
func (c *Control) SetClockOffset(ctx context.Context, offset time.Duration) error {
	return c.postJSON(ctx, clockRoute, clockFault{offset})
}

func (c *Control) postJSON(ctx context.Context, route string, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	url := "http://" + c.address + ControlPath + route
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", controlContentType)
	response, err := c.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusNoContent:
		return nil
	case http.StatusNotFound:
		return fmt.Errorf("node %s has no fault layer: start it with --fault-layer", c.address)
	}
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxControlBytes))
	return fmt.Errorf("POST %s: %s: %s", url, response.Status, bytes.TrimSpace(message))
}
