package workload

import (
	"math"
	"math/rand/v2"
	"slices"
)

// distribution is one client's part of a distribution over all groups.
type distribution struct {
	groups     []int
	cumulative []float64
	// share is the probability of this client's groups, and precedingShare that
	// of all clients with a lower index.
	share, precedingShare float64
}

func newDistribution(config Config, getWeight func(group int) float64) distribution {
	d := distribution{groups: config.ListGroups()}
	var total, own, preceding float64
	for group := range config.GroupCount {
		weight := getWeight(group)
		total += weight
		switch owner := group % config.ClientCount; {
		case owner == config.ClientIndex:
			own += weight
			d.cumulative = append(d.cumulative, own)
		case owner < config.ClientIndex:
			preceding += weight
		}
	}
	d.share, d.precedingShare = own/total, preceding/total
	return d
}

func newSmallDistribution(config Config) distribution {
	if config.IsUniform {
		return newDistribution(config, func(int) float64 { return 1 })
	}
	return newDistribution(config, func(group int) float64 { return math.Pow(float64(group+1), -zipfExponent) })
}

func newImportDistribution(config Config) distribution {
	if config.IsMixed {
		return newSmallDistribution(config)
	}
	hotCount := min(HotGroupCount, config.GroupCount)
	return newDistribution(config, func(group int) float64 {
		weight := (1 - config.HotImportShare) / float64(config.GroupCount)
		if group < hotCount {
			weight += config.HotImportShare / float64(hotCount)
		}
		return weight
	})
}

func (d distribution) drawGroup(random *rand.Rand) int {
	index, _ := slices.BinarySearch(d.cumulative, random.Float64()*d.cumulative[len(d.cumulative)-1])
	return d.groups[index]
}

// splitCount returns this client's part of total. The parts add up to total,
// except that a client with any traffic gets at least 1.
func (d distribution) splitCount(total int) int {
	if total == 0 || d.share == 0 {
		return 0
	}
	from, to := math.Round(float64(total)*d.precedingShare), math.Round(float64(total)*(d.precedingShare+d.share))
	return max(int(to-from), 1)
}
