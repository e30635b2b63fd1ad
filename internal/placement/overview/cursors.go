package overview

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/replica"
)

const (
	// lookupBudget is how long one survey starts lookups for the cursors that have moved.
	lookupBudget = 100 * time.Millisecond
	// lookupTimeout is how long a lookup may wait for the store.
	lookupTimeout = 500 * time.Millisecond
)

type cursorKey struct {
	groupID uint64
	name    string
}

// measurement locates a cursor's first unread record. It stays exact until the cursor or the first offset moves.
type measurement struct {
	offset, precedingBytes uint64
	recordTimeUnixMs       int64
	// timeUnixMs is when it was made, and is 0 in the zero value. surveyNumber orders the attempts.
	timeUnixMs   int64
	surveyNumber uint64
}

// logEnd is a group's next offset at an earlier survey. Every record before it is at least that old.
type logEnd struct {
	nextOffset uint64
	timeUnixMs int64
}

// cursorState is what a cursorMeter keeps of one cursor between surveys.
type cursorState struct {
	last measurement
	// unreadEnd bounds the age from below while lookups fail. It is renewed when the cursor reaches it.
	unreadEnd logEnd
}

// cursorMeter measures consumer lag. The lag in records needs no I/O. Bytes and age need
// one search in the log per position, so a stuck cursor costs one, and moving ones take turns.
type cursorMeter struct {
	source Source
	budget time.Duration
	// lock guards the fields below. It is held during reads, which a caller must be able to stop waiting for.
	lock         *semaphore.Weighted
	states       map[cursorKey]cursorState
	surveyNumber uint64
}

func newCursorMeter(source Source) cursorMeter {
	return cursorMeter{source: source, budget: lookupBudget, lock: semaphore.NewWeighted(1)}
}

// laggingCursor is a cursor that has unread records, retained or dropped.
type laggingCursor struct {
	detail    *replica.Detail
	cursor    *api.Cursor
	nowUnixMs int64
	cursorState
}

func newLaggingCursor(detail *replica.Detail, cursor *api.Cursor, now time.Time) laggingCursor {
	return laggingCursor{detail: detail, cursor: cursor, nowUnixMs: cmp.Or(detail.NowUnixMs, now.UnixMilli())}
}

func (c *laggingCursor) getUnreadOffset() uint64 { return max(c.cursor.Offset, c.detail.FirstOffset) }

func (c *laggingCursor) needsLookup() bool {
	return c.getUnreadOffset() < c.detail.Applied.NextOffset && (c.last.timeUnixMs == 0 || c.last.offset != c.getUnreadOffset())
}

// lookUp keeps the previous measurement if the record was truncated meanwhile or is damaged.
func (m *cursorMeter) lookUp(ctx context.Context, c *laggingCursor) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	if precedingBytes, timeUnixMs, err := m.source.LocateRecord(ctx, c.detail, c.getUnreadOffset()); err == nil {
		c.last = measurement{offset: c.getUnreadOffset(), precedingBytes: precedingBytes, recordTimeUnixMs: timeUnixMs, timeUnixMs: c.nowUnixMs}
	}
}

func (c *laggingCursor) describe() *api.CursorLag {
	detail, offset := c.detail, c.getUnreadOffset()
	lag := &api.CursorLag{Group: detail.Descriptor.Name, Cursor: c.cursor.Name, Offset: c.cursor.Offset, LostRecordCount: offset - c.cursor.Offset}
	if offset >= detail.Applied.NextOffset {
		return lag
	}
	lag.LagRecords, lag.Estimated = detail.Applied.NextOffset-offset, c.needsLookup()
	if lag.Estimated {
		lag.LagBytes = detail.SizeBytes / (detail.Applied.NextOffset - detail.FirstOffset) * lag.LagRecords
		lag.LagAgeMs = uint64(max(c.last.timeUnixMs-c.last.recordTimeUnixMs, 0))
		if offset < c.unreadEnd.nextOffset {
			lag.LagAgeMs = max(lag.LagAgeMs, uint64(max(c.nowUnixMs-c.unreadEnd.timeUnixMs, 0)))
		}
	} else {
		lag.LagBytes = getGroupTotals(detail).sizeBytes - c.last.precedingBytes
		lag.LagAgeMs = uint64(max(c.nowUnixMs-c.last.recordTimeUnixMs, 0))
	}
	return lag
}

// summarize measures the cursors of groups, those with the oldest measurement first.
func (m *cursorMeter) summarize(ctx context.Context, groups map[uint64]replica.Detail, now time.Time) (*api.ConsumerLag, error) {
	if err := m.lock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer m.lock.Release(1)
	summary := &api.ConsumerLag{}
	var cursors []laggingCursor
	for groupID, detail := range groups {
		summary.CursorCount += uint64(len(detail.Cursors))
		for _, cursor := range detail.Cursors {
			if cursor.Offset < detail.Applied.NextOffset {
				c := newLaggingCursor(&detail, cursor, now)
				c.cursorState = m.states[cursorKey{groupID, cursor.Name}]
				if c.getUnreadOffset() >= c.unreadEnd.nextOffset {
					c.unreadEnd = logEnd{detail.Applied.NextOffset, c.nowUnixMs}
				}
				cursors = append(cursors, c)
			}
		}
	}
	slices.SortFunc(cursors, func(a, b laggingCursor) int { return cmp.Compare(a.last.surveyNumber, b.last.surveyNumber) })
	budgetCtx, cancel := context.WithTimeout(ctx, m.budget)
	defer cancel()
	m.states, m.surveyNumber = make(map[cursorKey]cursorState, len(cursors)), m.surveyNumber+1
	for i := range cursors {
		c := &cursors[i]
		if c.needsLookup() && budgetCtx.Err() == nil {
			m.lookUp(ctx, c)
			c.last.surveyNumber = m.surveyNumber
		}
		m.states[cursorKey{c.detail.Descriptor.GroupId, c.cursor.Name}] = c.cursorState
		lag := c.describe()
		addConsumers(summary, &api.ConsumerLag{
			PassedCursorCount: min(lag.LostRecordCount, 1), MaxLagRecords: lag.LagRecords, MaxLagBytes: lag.LagBytes, MaxLagAgeMs: lag.LagAgeMs,
			Cursors: []*api.CursorLag{lag},
		})
	}
	return summary, nil
}

// measureGroup describes every cursor of one group.
func (m *cursorMeter) measureGroup(ctx context.Context, detail *replica.Detail, now time.Time) (lags []*api.CursorLag) {
	ctx, cancel := context.WithTimeout(ctx, 5*m.budget)
	defer cancel()
	for _, cursor := range detail.Cursors {
		c := newLaggingCursor(detail, cursor, now)
		if c.needsLookup() {
			m.lookUp(ctx, &c)
		}
		lags = append(lags, c.describe())
	}
	slices.SortFunc(lags, compareCursors)
	return lags
}
