package sidestore

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/slow"
)

var seedCount = flag.Uint("seed-count", 20, "number of seeds for the ownership property test")

// ownershipModel plays the main store. Few names and few payloads make its
// clients collide: unlinks race with links, expiry with Acquire, repair with reads.
type ownershipModel struct {
	*fixture
	contents     [][]byte
	payloadInfos []*pb.PayloadInfo

	// mu is never held across I/O of the store under test.
	mu sync.Mutex
	// references holds a content index for each durable reference.
	references map[FileName][]int
	// imageErr is the first violation found in a crash image.
	imageErr error
}

func newOwnershipModel(f *fixture) *ownershipModel {
	m := &ownershipModel{fixture: f, references: map[FileName][]int{}}
	// Every crash image would copy the ballast.
	require.NoError(f.t, f.fs.Remove("/node/ballast"))
	for i := range 4 {
		m.contents = append(m.contents, generateData(byte(i), 5000+i))
		// Two contents share each upload ID.
		payload := f.stagePayload(fmt.Sprint(i/2), m.contents[i])
		m.payloadInfos = append(m.payloadInfos, payload.PayloadInfo())
		payload.Discard()
	}
	return m
}

// runClient owns the names of one term, as a group's ordered queue does, but
// shares the payloads with the other clients.
func (m *ownershipModel) runClient(term uint64, random *rand.Rand) error {
	pins := map[int]*Payload{}
	defer func() {
		for _, payload := range pins {
			payload.Unpin()
		}
	}()
	for range 80 {
		content, name := random.IntN(len(m.contents)), makeName(random.Uint64N(2), term)
		var err error
		switch action, payload := random.IntN(10), pins[content]; {
		case action < 3:
			m.releaseReference(name)
		case action == 3:
			time.Sleep([]time.Duration{time.Millisecond, stagedGracePeriod}[random.IntN(2)])
		case payload == nil:
			if payload, err = m.obtainPayload(content); payload != nil {
				pins[content] = payload
			}
		case action < 6:
			err = m.addReference(name, content, payload)
		case action == 6:
			err = m.checkPayload(content, payload)
		default:
			payload.dropPin(action == 7)
			delete(pins, content)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *ownershipModel) obtainPayload(content int) (*Payload, error) {
	if payload := m.Acquire(testGroupID, m.payloadInfos[content]); payload != nil {
		return payload, nil
	}
	payload, err := m.stageCopy(m.payloadInfos[content], m.contents[content])
	if errors.Is(err, ErrInProgress) {
		return nil, nil
	}
	return payload, err
}

func (m *ownershipModel) addReference(name FileName, content int, payload *Payload) error {
	m.mu.Lock()
	conflicts := len(m.references[name]) > 0 && m.references[name][0] != content
	m.mu.Unlock()
	if conflicts {
		return nil
	}
	if _, err := m.Link([]Link{{payload, name}}); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.references[name] = append(m.references[name], content)
	return nil
}

func (m *ownershipModel) releaseReference(name FileName) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.references[name]) == 0 {
		return
	}
	if m.references[name] = m.references[name][1:]; len(m.references[name]) == 0 {
		delete(m.references, name)
	}
	m.Release([]FileName{name})
}

// checkPayload accepts only the injected read errors, which lead to repairs.
func (m *ownershipModel) checkPayload(content int, payload *Payload) error {
	data, err := readPayload(payload)
	if err != nil && !errors.Is(err, syscall.EIO) || err == nil && !slices.Equal(data, m.contents[content]) {
		return fmt.Errorf("pinned payload %d is unreadable or has other bytes: %w", content, err)
	}
	if orphans, err := m.FindOrphans(); err != nil || len(orphans) > 0 {
		return fmt.Errorf("found orphans %v: %w", orphans, err)
	}
	return nil
}

// checkCrashImage checks that every durable reference has its bytes before any recovery (I1, I2).
func (m *ownershipModel) checkCrashImage(seed uint64) (*vfs.MemFS, error) {
	image, err := m.faults.CrashImage(seed)
	if err != nil {
		return nil, err
	}
	for name, contents := range m.references {
		data, err := image.UnsafeGetFileDataBuffer(m.getPath(name.String()))
		if err != nil || !slices.Equal(data, m.contents[contents[0]]) {
			return nil, fmt.Errorf("crash image %d lacks %s or has other bytes: %w", seed, name, err)
		}
	}
	return image, nil
}

func (m *ownershipModel) checkRecovery(seed uint64) {
	image, err := m.checkCrashImage(seed)
	require.NoError(m.t, err)
	recovered := newFixture(m.t, image, 0)
	var references []Reference
	expectedNames := []string{}
	for _, name := range slices.SortedFunc(maps.Keys(m.references), FileName.Compare) {
		references = append(references, Reference{name, m.payloadInfos[m.references[name][0]]})
		expectedNames = append(expectedNames, name.String())
	}
	report, err := recovered.Recover(references)
	require.NoError(m.t, err)
	require.Zero(m.t, report.DamagedCount)
	require.ElementsMatch(m.t, expectedNames, recovered.listFiles(), "I6")
}

func TestOwnershipUnderConcurrencyAndPowerLoss(t *testing.T) {
	slow.SkipIfShort(t)
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) { runOwnershipSeed(t, newOwnershipModel(f), seed) })
		})
	}
}

func runOwnershipSeed(t *testing.T, m *ownershipModel, seed uint64) {
	m.setRules(
		makeRule(faultfs.OperationRead, faultfs.Rule{Error: faultfs.EIO, Probability: 0.4}),
		faultfs.Rule{Delay: time.Millisecond, Probability: 0.5, Operations: []faultfs.Operation{
			faultfs.OperationOpen, faultfs.OperationRename, faultfs.OperationLink, faultfs.OperationRemove,
			faultfs.OperationSync, faultfs.OperationSyncDirectory,
		}},
	)
	images := rand.New(rand.NewPCG(seed, 0))
	m.faults.SetObserver(func(faultfs.Event) {
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.imageErr == nil {
			_, m.imageErr = m.checkCrashImage(images.Uint64())
		}
	})
	var clients errgroup.Group
	for term := range uint64(3) {
		clients.Go(func() error { return m.runClient(term+1, rand.New(rand.NewPCG(seed, term+1))) })
	}
	require.NoError(t, clients.Wait())
	advanceTime(2 * stagedGracePeriod)
	m.faults.SetObserver(nil)
	require.NoError(t, m.imageErr)
	require.Len(t, m.listFiles(), len(m.references))
	m.checkRecovery(seed)

	for name, contents := range maps.Clone(m.references) {
		for range contents {
			m.releaseReference(name)
		}
	}
	advanceTime(time.Second)
	m.requireEmpty()
}
