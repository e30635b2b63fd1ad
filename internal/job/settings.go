package job

import (
	"cmp"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

const (
	// maxSettingCount keeps the settings, which travel in one message, at about 1 MiB.
	maxSettingCount = 1000
	// settingLifetime is the age from which a job's settings make room for another's. A group keeps an import's records as long.
	settingLifetime = 30 * 24 * time.Hour
)

// FindSetting returns the settings of a job, or the defaults. settings may be nil. The result must not be modified.
func FindSetting(settings *pb.JobSettings, jobID string) *api.Job {
	for _, setting := range settings.GetJobs() {
		if setting.JobId == jobID {
			return setting
		}
	}
	return &api.Job{JobId: jobID, Weight: 1}
}

// ApplyRequest returns setting with the fields of request.
func ApplyRequest(setting *api.Job, request *api.SetJobRequest) *api.Job {
	return &api.Job{
		JobId: setting.JobId, State: *cmp.Or(request.State, &setting.State), Weight: *cmp.Or(request.Weight, &setting.Weight),
		MaxBytesPerSecond: *cmp.Or(request.MaxBytesPerSecond, &setting.MaxBytesPerSecond), ChangeTimeUnixMs: setting.ChangeTimeUnixMs,
	}
}

// ChangeSettings returns settings after request, at minVersion or later. The jobs are in the order of their changes, and none has only defaults.
func ChangeSettings(settings *pb.JobSettings, request *api.SetJobRequest, minVersion uint64, now time.Time) (*pb.JobSettings, error) {
	changed := ApplyRequest(FindSetting(settings, request.JobId), request)
	changed.ChangeTimeUnixMs = now.UnixMilli()
	jobs := slices.DeleteFunc(slices.Clone(settings.GetJobs()), func(other *api.Job) bool { return other.JobId == request.JobId })
	if changed.State != api.JobState_JOB_STATE_RUNNING || changed.Weight != 1 || changed.MaxBytesPerSecond != 0 {
		jobs = append(jobs, changed)
	}
	if len(jobs) > maxSettingCount {
		if now.Sub(time.UnixMilli(jobs[0].ChangeTimeUnixMs)) < settingLifetime {
			return nil, api.Refusedf(api.Code_CODE_TOO_LARGE,
				"%d jobs have settings from the last 30 days, which is the limit: resume a finished one, and set its weight to 1 and its rate to 0", maxSettingCount)
		}
		jobs = jobs[1:]
	}
	return &pb.JobSettings{Version: max(minVersion, settings.GetVersion()+1), Jobs: jobs}, nil
}
