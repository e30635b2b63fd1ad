package scheduler

// Class says what waits for a request.
type Class uint8

// The classes, by falling weight.
const (
	// ClassQuorum is for data that a group needs to commit or to elect a leader.
	ClassQuorum Class = iota
	// ClassMaintenance is for work whose backlog stops writes: flushes, compactions, rewrites and unlinks.
	ClassMaintenance
	// ClassAppend is for bulk inline appends and small uploads.
	ClassAppend
	// ClassRead is for clients' reads. Consumers hold truncation back, so imports must not outrun them.
	ClassRead
	// ClassCatchUp is for replicas that are behind or damaged. It must outrun the imports that they miss.
	ClassCatchUp
	// ClassImport is for large uploads.
	ClassImport
	// ClassScrub is for verification. An operator or a repair waits for that, except in the scrub, which paces itself.
	ClassScrub
	// ClassCount is the number of classes.
	ClassCount
)

// A backlogged class gets at least its weight's share of the bytes, which is its floor.
var classes = [ClassCount]struct {
	name   string
	weight float64
}{
	ClassQuorum:      {"quorum", 1024},
	ClassMaintenance: {"maintenance", 64},
	ClassAppend:      {"append", 64},
	ClassRead:        {"read", 64},
	ClassCatchUp:     {"catch_up", 16},
	ClassImport:      {"import", 8},
	ClassScrub:       {"scrub", 8},
}

// GetWeight returns the class's weight, for a resource that divides its bound without a Queue.
func (c Class) GetWeight() float64 { return classes[c].weight }

// String returns the class's label in metrics.
func (c Class) String() string { return classes[c].name }
