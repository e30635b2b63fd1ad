package control

import "github.com/milvale/sidelog/internal/pb"

// SetJobSettings records the settings of all import jobs, unless the next mutation has later ones.
func (c *Controller) SetJobSettings(settings *pb.JobSettings) {
	if settings.Version > c.mutation.JobSettings.GetVersion() {
		c.mutation.JobSettings = settings
	}
}
