// Package xt holds temporary settings and traces for experiments.
package xt

import (
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

var (
	period   int64 = 1
	variants       = []map[string]float64{{}}
	mu       sync.Mutex
	sums     = map[string]float64{}
	levels   = map[string]float64{}
)

// XT is "period;k=v,k=v;k=v".
func init() {
	if parts := strings.Split(os.Getenv("XT"), ";"); len(parts) > 1 {
		period, _ = strconv.ParseInt(parts[0], 10, 64)
		variants = nil
		for _, part := range parts[1:] {
			v := map[string]float64{}
			for _, pair := range strings.Split(part, ",") {
				if k, value, ok := strings.Cut(pair, "="); ok {
					v[k], _ = strconv.ParseFloat(value, 64)
				}
			}
			variants = append(variants, v)
		}
	}
	if directory := os.Getenv("XT_DIR"); directory != "" && len(os.Args) > 1 && (os.Args[1] == "serve" || os.Args[1] == "bench") {
		file, _ := os.Create(fmt.Sprintf("%s/%s.%d.xt", directory, os.Args[1], os.Getpid()))
		go func() {
			for range time.Tick(10 * time.Millisecond) {
				mu.Lock()
				for k, v := range levels {
					sums[k] += v
				}
				sums["n"]++
				mu.Unlock()
			}
		}()
		go func() {
			for {
				time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
				mu.Lock()
				row := sums
				sums = map[string]float64{}
				for k := range levels {
					row[k] /= max(row["n"], 1)
				}
				mu.Unlock()
				var usage syscall.Rusage
				_ = syscall.Getrusage(0, &usage)
				row["t"], row["c_own"] = float64(time.Now().Unix()-1), float64(usage.Utime.Nano()+usage.Stime.Nano())/1e9
				data, _ := os.ReadFile("/proc/stat")
				f := strings.Fields(string(data))
				n := func(i int) float64 { v, _ := strconv.ParseFloat(f[i], 64); return v }
				row["c_busy"], row["c_steal"] = (n(1)+n(2)+n(3)+n(6)+n(7))/100, n(8)/100
				data, _ = os.ReadFile("/proc/self/net/dev")
				for _, line := range strings.Split(string(data), "\n") {
					if f = strings.Fields(line); len(f) > 10 && (strings.HasPrefix(f[0], "mesh") || strings.HasPrefix(f[0], os.Getenv("XT_DEV")+":")) {
						row["c_rx"], row["c_rxp"], row["c_tx"], row["c_txp"] = n(1)/(1<<20), n(2), n(9)/(1<<20), n(10)
					}
				}
				data, _ = os.ReadFile("/proc/diskstats")
				for _, line := range strings.Split(string(data), "\n") {
					if f = strings.Fields(line); len(f) > 18 && f[2] == "vda" {
						row["c_dw"], row["c_dwio"], row["c_disc"], row["c_dbusy"], row["c_dwms"] = n(9)/2048, n(7), n(16)/2048, n(12)/1000, n(10)/1000
					}
				}
				data, _ = os.ReadFile("/proc/self/net/snmp")
				for _, line := range strings.Split(string(data), "\n") {
					if f = strings.Fields(line); len(f) > 12 && f[0] == "Tcp:" {
						row["c_retr"] = n(12)
					}
				}
				_ = json.NewEncoder(file).Encode(row)
			}
		}()
	}
}

func Get(name string, fallback float64) float64 {
	if v, ok := variants[time.Now().Unix()/period%int64(len(variants))][name]; ok {
		return v
	}
	return fallback
}
func On(name string) bool { return Get(name, 0) != 0 }
func Add(name string, v float64) { mu.Lock(); sums[name] += v; mu.Unlock() }
func Set(name string, v float64) { mu.Lock(); levels[name] = v; mu.Unlock() }

// In counts the goroutines that are in a state.
func In(name string) func() {
	mu.Lock()
	levels[name]++
	mu.Unlock()
	return func() { mu.Lock(); levels[name]--; mu.Unlock() }
}
