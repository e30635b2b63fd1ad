package main

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"
)

func printTable(output io.Writer, results []result) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "POINT\tSYSTEM\tGROUPS\tGOODPUT MiB/s\tSENT MiB/s\tWRITES/s\tP50\tP99\tP99 IMPORTING\tP99.9\tELECTIONS\tRSS MiB\tIN BOUND")
	for _, r := range results {
		if r.Error != "" {
			fmt.Fprintf(table, "%s\t%s\tfailed\t\t\t\t\t\t\t\t\t\t\n", r.Point, r.System)
			continue
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%.0f\t%.0f\t%.0f\t%v\t%v\t%v\t%v\t%d\t%.0f\t%t\n", r.Point, r.System, r.Workload.GroupCount,
			r.ImportMiBPerSecond, r.SentMiBPerSecond,
			r.SmallPerSecond, r.SmallP50, r.SmallP99, r.ImportingP99, r.SmallP999, r.ElectionCount, r.MaxRSSMiB, r.MeetsLatencyBound() && r.ElectionCount == 0)
	}
	return table.Flush()
}

// The chart's plot area, in pixels. Latency is logarithmic, from 1 ms at the
// bottom to 10 s at the top, where failed requests are drawn too.
const (
	plotLeft, plotRight = 80.0, 720.0
	plotTop, plotBottom = 70.0, 390.0
	latencyDecadeCount  = 4
	latencyBoundMs      = 25
)

var systemColors = map[string]string{"sidelog": "#0072b2", "dragonboat": "#d55e00", tanSystem: "#e69f00", "nats": "#009e73"}

type chart struct {
	bytes.Buffer
	// maxGoodput is the right end of the horizontal axis, a multiple of goodputStep.
	maxGoodput, goodputStep float64
}

// drawChart plots small-write p99 against import goodput. Every run is a marker,
// and a line joins the paced runs of each system and repeat.
func drawChart(results []result) []byte {
	results = slices.DeleteFunc(slices.Clone(results), func(r result) bool { return r.Error != "" || r.Workload.ImportsInFlight == 0 })
	slices.SortStableFunc(results, func(a, b result) int {
		return cmp.Or(cmp.Compare(a.System, b.System), a.Repeat-b.Repeat, cmp.Compare(a.Workload.ImportRateMiB, b.Workload.ImportRateMiB))
	})
	c := &chart{maxGoodput: 100}
	for _, r := range results {
		c.maxGoodput = max(c.maxGoodput, r.ImportMiBPerSecond)
	}
	c.goodputStep = 50 * math.Ceil(c.maxGoodput/400)
	c.maxGoodput = c.goodputStep * math.Ceil(c.maxGoodput/c.goodputStep)

	c.WriteString(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 760 450" font-family="sans-serif" font-size="13">` + "\n")
	c.WriteString(`<rect width="760" height="450" fill="white"/>` + "\n")
	c.drawText(plotLeft, 24, "start", "black", "Small-write p99 against import goodput (filled: paced, hollow: unpaced)")
	c.drawAxes()
	legendX := plotLeft
	for index, r := range results {
		color := systemColors[r.System]
		if index == 0 || results[index-1].System != r.System {
			c.drawText(legendX, 48, "start", color, "● "+r.System)
			legendX += 140
		} else if previous := results[index-1]; previous.Repeat == r.Repeat && previous.Workload.ImportRateMiB > 0 {
			c.drawLine(c.getX(previous.ImportMiBPerSecond), getY(float64(previous.SmallP99)), c.getX(r.ImportMiBPerSecond), getY(float64(r.SmallP99)), color)
		}
		c.drawMarker(r)
	}
	c.WriteString("</svg>\n")
	return c.Bytes()
}

func (c *chart) getX(goodput float64) float64 {
	return plotLeft + (plotRight-plotLeft)*goodput/c.maxGoodput
}

func getY(milliseconds float64) float64 {
	return plotBottom - (plotBottom-plotTop)*min(math.Log10(max(milliseconds, 1))/latencyDecadeCount, 1)
}

func (c *chart) drawAxes() {
	for decade, label := range [latencyDecadeCount + 1]string{"1 ms", "10 ms", "100 ms", "1 s", "timeout"} {
		y := getY(math.Pow10(decade))
		c.drawLine(plotLeft, y, plotRight, y, "#ddd")
		c.drawText(plotLeft-10, y+4, "end", "#444", label)
	}
	for goodput := 0.0; goodput <= c.maxGoodput; goodput += c.goodputStep {
		c.drawLine(c.getX(goodput), plotTop, c.getX(goodput), plotBottom, "#ddd")
		c.drawText(c.getX(goodput), plotBottom+20, "middle", "#444", fmt.Sprint(goodput))
	}
	c.drawText((plotLeft+plotRight)/2, plotBottom+44, "middle", "#444", "Import goodput (MiB/s)")
	c.drawLine(plotLeft, getY(latencyBoundMs), plotRight, getY(latencyBoundMs), "#666")
	c.drawText(plotLeft-10, getY(latencyBoundMs)+4, "end", "#444", fmt.Sprintf("%d ms", latencyBoundMs))
}

func (c *chart) drawMarker(r result) {
	color := systemColors[r.System]
	fill := color
	if r.Workload.ImportRateMiB == 0 {
		fill = "white"
	}
	fmt.Fprintf(c, `<circle cx="%.1f" cy="%.1f" r="4.5" stroke="%s" stroke-width="2" fill="%s"><title>%s, %s: %.0f MiB/s, p99 %v</title></circle>`+"\n",
		c.getX(r.ImportMiBPerSecond), getY(float64(r.SmallP99)), color, fill, r.System, r.Point, r.ImportMiBPerSecond, r.SmallP99)
}

func (c *chart) drawLine(fromX, fromY, toX, toY float64, color string) {
	fmt.Fprintf(c, `<path d="M%.1f %.1fL%.1f %.1f" stroke="%s" stroke-width="1.5"/>`+"\n", fromX, fromY, toX, toY, color)
}

func (c *chart) drawText(x, y float64, anchor, color, text string) {
	fmt.Fprintf(c, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, color, text)
}
