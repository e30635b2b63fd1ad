package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/overview"
)

func newJobCommand(options *globalOptions) *cobra.Command {
	newStateCommand := func(name, short string, state api.JobState) *cobra.Command {
		return newSimpleCommand(name+" ID", short, func(command *cobra.Command, args []string) error {
			return options.runSetJob(command, &api.SetJobRequest{JobId: args[0], State: &state})
		})
	}
	return newParentCommand("job", "Show and steer import jobs, by their --job-id",
		newSimpleCommand("list", "List the jobs, the latest first", options.withClient(printJobs)),
		newSimpleCommand("status ID", "Show a job's settings and progress", options.withClient(printJob)),
		newStateCommand("pause", "Make a job's importers wait", api.JobState_JOB_STATE_PAUSED),
		newStateCommand("resume", "Accept the records of a paused or cancelled job again", api.JobState_JOB_STATE_RUNNING),
		newStateCommand("cancel", "Make a job's importers fail; its saved records stay", api.JobState_JOB_STATE_CANCELLED),
		newJobSetCommand(options),
	)
}

func newJobSetCommand(options *globalOptions) *cobra.Command {
	var weight uint32
	var rateMiB rateValue
	command := newCommand("set ID [--weight N] [--rate R]", "Change a job's weight or rate, also before it starts")
	command.RunE = func(command *cobra.Command, args []string) error {
		request := &api.SetJobRequest{JobId: args[0]}
		if command.Flags().Changed("weight") {
			request.Weight = &weight
		}
		if command.Flags().Changed("rate") {
			bytesPerSecond, err := rateMiB.getBytesPerSecond()
			if err != nil {
				return err
			}
			request.MaxBytesPerSecond = new(uint64(bytesPerSecond))
		} else if request.Weight == nil {
			return errors.New("nothing to set, expected --weight or --rate")
		}
		return options.runSetJob(command, request)
	}
	command.Flags().Uint32Var(&weight, "weight", 0, fmt.Sprintf("the job's share of the uploads beside other jobs, from 1 (the default) to %d", api.MaxJobWeight))
	command.Flags().Var(&rateMiB, "rate", "limit for all of the job's importers together: MiB/s, or a size per second such as 500KiB (0: none)")
	ignoreEnvironment(command.Flags(), "rate")
	return command
}

func (v rateValue) getBytesPerSecond() (int64, error) {
	if isValid := v >= 0 && v < 1<<40; !isValid {
		return 0, fmt.Errorf("--rate is %v MiB/s, expected a finite rate of at least 0", &v)
	}
	return int64(math.Ceil(float64(v) * (1 << 20))), nil
}

func (o *globalOptions) runSetJob(command *cobra.Command, request *api.SetJobRequest) error {
	if err := request.Validate(); err != nil {
		return err
	}
	return o.runClient(command, func(ctx context.Context, s *session) error {
		// Unlike the watchdog, a deadline reaches the meta leader, which answers before it.
		callCtx, cancel := context.WithTimeoutCause(ctx, o.timeout, s.watchdog.cause)
		defer cancel()
		response, err := s.client.SetJob(callCtx, request)
		if err != nil {
			return err
		}
		if len(response.SilentNodes) > 0 {
			command.PrintErrf("note: these nodes are down, lead no group, and get the settings when they return: %s\n", strings.Join(response.SilentNodes, ", "))
		}
		// The settings also apply to a job that starts later, so a misspelled ID is no error.
		jobs, err := s.client.ListJobs(ctx)
		if err == nil && !slices.ContainsFunc(jobs.Jobs, func(job *api.Job) bool { return job.JobId == request.JobId && job.HasActivity() }) {
			command.PrintErrf("note: no node has received a record of job %q so far\n", request.JobId)
		}
		job := response.Job
		return s.print(map[string]any{
			"job_id": job.JobId, "state": job.State.Label(), "weight": job.Weight, "max_bytes_per_second": job.MaxBytesPerSecond, "silent_nodes": append([]string{}, response.SilentNodes...),
		}, "job %q: %s, weight %d, rate limit %s", job.JobId, job.State.Label(), job.Weight, overview.FormatRateLimit(job))
	})
}

// fetchJobs warns if the counts omit nodes.
func fetchJobs(ctx context.Context, s *session) (*api.Jobs, error) {
	jobs, err := s.client.ListJobs(ctx)
	if len(jobs.GetSilentNodes()) > 0 {
		s.command.PrintErrf("warning: the counts and rates omit these nodes, which do not answer: %s\n", strings.Join(jobs.SilentNodes, ", "))
	}
	return jobs, err
}

func printJobs(ctx context.Context, s *session, _ []string) error {
	jobs, err := fetchJobs(ctx, s)
	if err != nil {
		return err
	}
	// The first two rows are an empty one and the title.
	return s.printTable(jobs, buildTableRows([]overview.Table{overview.BuildJobTable(jobs.Jobs, time.Now())})[2:])
}

func printJob(ctx context.Context, s *session, args []string) error {
	jobs, err := fetchJobs(ctx, s)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(jobs.Jobs, func(job *api.Job) bool { return job.JobId == args[0] })
	if index < 0 {
		return api.Refusedf(api.Code_CODE_NOT_FOUND, "job %.140q has no settings and no recent records; 'sidelog import-status' finds older ones", args[0])
	}
	table := overview.BuildJobTable(jobs.Jobs[index:index+1], time.Now())
	var rows [][]any
	for column, cell := range table.Rows[0] {
		rows = append(rows, []any{strings.ToLower(table.Columns[column]), cell})
	}
	for _, run := range jobs.Jobs[index].Runs {
		rows = append(rows, []any{"run", fmt.Sprintf("%s with %d files left; from %s to %s",
			run.State.Label(), run.RemainingFileCount, overview.FormatTime(run.StartTimeUnixMs), overview.FormatTime(run.ReportTimeUnixMs))})
	}
	result := convertMessage(jobs.Jobs[index])
	result["silent_nodes"] = append([]string{}, jobs.SilentNodes...)
	return s.printTable(result, rows)
}
