package databasetest

import (
	"encoding/json"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestKilledImportIsShownAsInterrupted(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "g")
	directory := writeFiles(t, 2)
	importer, _ := sh.Start("import", "g", directory, "--job-id", "night", "--settle-time", "0", "--rate", "1KiB")
	waitForPage := func(pattern string) {
		clitest.WaitUntil(t, pattern, func() bool {
			return regexp.MustCompile(pattern).MatchString(clitest.FetchText(t, cluster.Nodes[0], "/"))
		})
	}
	waitForPage(`>night<td data-label="State"><span class="badge running">.*"Files left">4<`)
	require.NoError(t, importer.Kill())
	waitForPage(`>night<td data-label="State"><span class="badge interrupted">.*"Files left">4<`)
	require.Regexp(t, `night +interrupted +0 +0 B +4 `, sh.Run("status"))

	// A report that times out is not repeated.
	clitest.WaitUntil(t, "a rerun has reported its end", func() bool {
		sh.Run("import", "g", directory, "--job-id", "night")
		return getJob(sh, "night").State == "finished"
	})
	waitForPage(`"badge finished">finished</span><td data-label="Saved files">4<td data-label="Saved bytes">1.0 MiB<td data-label="Files left">0<`)
	require.Regexp(t, `run +finished with 0 files left(.|\n)*run +interrupted with 4 files left`, sh.Run("job", "status", "night"))
}

func TestDashboardUsesExistingMetricsAndLabels(t *testing.T) {
	devtest.RunInParallel(t)
	encoded, err := os.ReadFile("../../deploy/grafana-dashboard.json")
	require.NoError(t, err)
	var dashboard struct {
		Panels []struct {
			Targets []struct{ Expr, LegendFormat string }
		}
	}
	require.NoError(t, json.Unmarshal(encoded, &dashboard))
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	directory := writeFiles(t, 1)
	var exposition string
	clitest.WaitUntil(t, "the metrics have the job and the cluster's figures", func() bool {
		sh.Run("import", "g", directory, "--job-id", "night", "--settle-time", "0", "--create")
		exposition = clitest.FetchText(t, cluster.Nodes[0], "/metrics")
		return !slices.ContainsFunc([]string{`job_saved_files{job_id="night"} 2`, "job_remaining_files{", "zone_violation_groups ", "unavailable_groups ", "catch_up_bytes "},
			func(series string) bool { return !strings.Contains(exposition, "\nsidelog_"+series) })
	})
	checkedCount := 0
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			// Every selector names its cluster, so it has braces.
			for _, selector := range regexp.MustCompile(`(\w+)\{job="\$job"`).FindAllStringSubmatch(target.Expr, -1) {
				series := regexp.MustCompile(`(?m)^` + selector[1] + `[{ ].*`).FindString(exposition)
				require.NotEmpty(t, series, "metric of %s", target.Expr)
				for _, label := range regexp.MustCompile(`\{\{(\w+)}}`).FindAllStringSubmatch(target.LegendFormat, -1) {
					require.True(t, label[1] == "instance" || strings.Contains(series, label[1]+"="), "%s lacks the label %s", series, label[1])
				}
				checkedCount++
			}
		}
	}
	require.Len(t, regexp.MustCompile(`(sidelog|process)_\w+`).FindAll(encoded, -1), checkedCount+2, "the two others are the variables' sidelog_ready")
}
