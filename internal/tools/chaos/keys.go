package chaos

// The keyed groups keep their records for a moment only, so a node that was
// down needs a snapshot, and the keys of all the records that it missed.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	keyedGroupCount = 2
	keyedRecordAge  = time.Second
	// keyBurstCount keys are appended or repeated together.
	keyBurstCount = 32
	// keyWindowCount is how many of the latest keys are repeated. A group keeps more than that.
	keyWindowCount = 100_000
	// finalKeyCount bounds the keys of a group that are repeated after the faults.
	finalKeyCount = 2000
)

// KeyCounts counts the keys of the keyed groups.
type KeyCounts struct {
	AcknowledgedCount int `json:"acknowledged_count"`
	// RepeatedCount counts the repetitions that returned the first result.
	RepeatedCount int `json:"repeated_count"`
	// CatchUp is the time from a restart behind the truncation point until the replica is current.
	CatchUp Durations `json:"catch_up"`
}

func (c *KeyCounts) String() string {
	return fmt.Sprintf("%d acknowledged, %d repeated; catch-up by snapshot: %v", c.AcknowledgedCount, c.RepeatedCount, &c.CatchUp)
}

// keyedGroup is a group whose every append has a key.
type keyedGroup struct {
	*client.Group
	report *Report

	mutex     sync.Mutex
	sentCount int
	// acknowledged holds the keys of the latest keyWindowCount appends, oldest first.
	acknowledged []acknowledgedKey
}

type acknowledgedKey struct {
	number int
	offset uint64
}

func newKeyedGroups(ctx context.Context, connection *client.Client, report *Report) (groups []*keyedGroup, err error) {
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	for range keyedGroupCount {
		g := &keyedGroup{report: report}
		if g.Group, err = connection.CreateGroup(ctx, fmt.Sprintf("chaos-keyed-%08x", rand.Uint32()), 3); err == nil {
			_, err = g.SetRetention(ctx, &api.Retention{MaxAgeMs: uint64(keyedRecordAge.Milliseconds())})
		}
		if err != nil {
			return nil, fmt.Errorf("create a keyed group: %w", err)
		}
		groups = append(groups, g)
	}
	return groups, nil
}

// runClient appends new keys and repeats earlier ones until ctx ends or a check fails.
func (g *keyedGroup) runClient(ctx context.Context, random *rand.Rand) {
	for wakeup.Sleep(ctx, chooseDuration(random, 0, 100*time.Millisecond)) {
		stepContext, cancelStep := context.WithTimeout(ctx, 3*time.Second)
		g.appendNewKeys(stepContext)
		violation, _ := g.repeatKeys(stepContext, g.chooseKeys(random, keyBurstCount/4))
		if cancelStep(); violation != nil {
			g.report.addViolations(violation)
			return
		}
	}
}

// appendKeys calls done, under g.mutex, with the result for each key.
func (g *keyedGroup) appendKeys(ctx context.Context, keys []acknowledgedKey, done func(acknowledgedKey, client.AppendResult, error)) {
	var pending sync.WaitGroup
	pending.Add(len(keys))
	for _, key := range keys {
		name := strconv.Itoa(key.number)
		g.AppendAsync(ctx, []byte(name), func(result client.AppendResult, err error) {
			defer pending.Done()
			g.mutex.Lock()
			defer g.mutex.Unlock()
			done(key, result, err)
		}, client.WithKey(name))
	}
	pending.Wait()
}

// appendNewKeys has one caller at a time.
func (g *keyedGroup) appendNewKeys(ctx context.Context) {
	keys := make([]acknowledgedKey, keyBurstCount)
	for index := range keys {
		keys[index].number = g.sentCount + index
	}
	g.sentCount += len(keys)
	g.appendKeys(ctx, keys, func(key acknowledgedKey, result client.AppendResult, err error) {
		if err != nil {
			return
		}
		g.acknowledged = append(g.acknowledged, acknowledgedKey{key.number, result.Offset})
		for g.acknowledged[0].number+keyWindowCount < key.number {
			g.acknowledged = g.acknowledged[1:]
		}
		g.report.update(func() { g.report.Keys.AcknowledgedCount++ })
	})
}

func (g *keyedGroup) chooseKeys(random *rand.Rand, maxCount int) (keys []acknowledgedKey) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for range min(maxCount, len(g.acknowledged)) {
		keys = append(keys, chooseOne(random, g.acknowledged...))
	}
	return keys
}

// repeatKeys returns a violation if a key is not a duplicate at its first offset, and an error if one got no answer.
func (g *keyedGroup) repeatKeys(ctx context.Context, keys []acknowledgedKey) (violation, err error) {
	g.appendKeys(ctx, keys, func(key acknowledgedKey, result client.AppendResult, appendError error) {
		switch {
		case appendError != nil && api.GetCode(appendError) != api.Code_CODE_KEY_CONFLICT:
			err = appendError
		case appendError != nil || !result.Duplicate || result.Offset != key.offset:
			violation = fmt.Errorf("group %s: key %d was acknowledged at offset %d, but its repetition returned %+v (code %s)", g.Name(), key.number, key.offset, result, api.GetCode(appendError).Label())
		default:
			g.report.update(func() { g.report.Keys.RepeatedCount++ })
		}
	})
	return violation, err
}

// checkKeys repeats a sample of the keys until each has an answer.
func (g *keyedGroup) checkKeys(ctx context.Context, random *rand.Rand) error {
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	keys := g.chooseKeys(random, finalKeyCount)
	var violation error
	err := retryUntilSuccess(ctx, func() (err error) {
		if violation, err = g.repeatKeys(ctx, keys); violation != nil {
			return nil
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("repeat the keys of group %s: %w", g.Name(), err)
	}
	return violation
}

func (r *runner) checkKeyedGroups(ctx context.Context) (err error) {
	for _, g := range r.keyedGroups {
		err = errors.Join(err, g.checkKeys(ctx, rand.New(rand.NewPCG(r.config.Seed, g.ID()))))
	}
	return err
}

func (r *runner) deleteKeyedGroups(ctx context.Context) (err error) {
	for _, g := range r.keyedGroups {
		err = errors.Join(err, g.Delete(ctx, true))
	}
	return err
}

// waitForStatus polls the leader until check passes.
func (g *keyedGroup) waitForStatus(ctx context.Context, check func(*api.GroupStatus) error) (status *api.GroupStatus, err error) {
	err = retryUntilSuccess(ctx, func() (err error) {
		if status, err = g.GetStatus(ctx, client.ReadOptions{}); err != nil {
			return err
		}
		return check(status)
	})
	return status, err
}

// injectSnapshot keeps a voter of a keyed group down until retention has passed
// its log. It must then catch up while appends and truncation continue. A kill
// of the leader gives it a chance to answer the repeated keys.
func (i *faultInjection) injectSnapshot(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*livenessTimeout)
	defer cancel()
	g := chooseOne(i.random, i.keyedGroups...)
	status, err := g.waitForStatus(ctx, func(*api.GroupStatus) error { return nil })
	if err != nil {
		return err
	}
	members := append([]*member{i.target}, i.others...)
	findMember := func(addresses ...string) *member {
		return members[max(0, slices.IndexFunc(members, func(m *member) bool { return slices.Contains(addresses, m.Advertise) }))]
	}
	lagging := findMember(status.Replicas...)
	// With one of fewer than 5 voters down, a wrong clock leaves no majority that agrees on the time, so nothing may expire (I9).
	if len(status.Replicas) < 5 {
		for _, address := range status.Replicas {
			if address == lagging.Advertise {
				continue
			}
			if err := findMember(address).setClockOffset(ctx, 0); err != nil {
				return err
			}
		}
	}
	if err := errors.Join(lagging.kill(), g.waitUntilTruncated(ctx), lagging.restart(ctx)); err != nil {
		return err
	}
	restartTime := time.Now()
	if status, err = g.waitForStatus(ctx, func(status *api.GroupStatus) error { return g.checkCaughtUp(ctx, status, lagging.Advertise) }); err != nil {
		return err
	}
	i.report.update(func() { i.report.Keys.CatchUp.addSample(time.Since(restartTime)) })
	leader := findMember(status.Leader)
	return runSteps(leader.kill, func() error { return errors.Join(g.checkKeys(ctx, i.random), leader.restart(ctx)) })
}

// waitUntilTruncated waits until retention has dropped a record that is not appended yet.
func (g *keyedGroup) waitUntilTruncated(ctx context.Context) error {
	var first *api.GroupStatus
	_, err := g.waitForStatus(ctx, func(status *api.GroupStatus) error {
		if first == nil {
			first = status
		}
		if status.FirstOffset <= first.NextOffset {
			return fmt.Errorf("group %s has not truncated offset %d", g.Name(), first.NextOffset)
		}
		return nil
	})
	return err
}

// checkCaughtUp fails if the voter on address has not applied the records of an earlier leader status.
func (g *keyedGroup) checkCaughtUp(ctx context.Context, earlier *api.GroupStatus, address string) error {
	behind, err := listVotersBehind(ctx, g.Group, earlier)
	if err == nil && slices.Contains(behind, address) {
		return fmt.Errorf("the replica of group %s on %s has not reached offset %d", g.Name(), address, earlier.NextOffset)
	}
	return err
}
