package prefetch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type testLeaf struct{ value byte }

type testRoot struct {
	leaf   *testLeaf
	inline struct{ leaves []*testLeaf }
	name   string
	table  map[int]int
	empty  *struct{}
}

func TestLoadReadsEachObjectOnItsPathsAndSkipsMissingOnes(t *testing.T) {
	plan := NewPlan[testRoot]("leaf", "inline.leaves.1", "name", "table", "empty")
	root := &testRoot{leaf: &testLeaf{}, table: map[int]int{1: 1}, empty: &struct{}{}}
	root.inline.leaves = []*testLeaf{{}, {}}
	short := &testRoot{}
	short.inline.leaves = root.inline.leaves[:1]
	roots := []*testRoot{nil, {}, short, root}

	before := plan.Load(roots)
	root.inline.leaves[0].value = 100
	require.Equal(t, before, plan.Load(roots), "element 0 is on no path")
	root.leaf.value, root.inline.leaves[1].value = 1, 10
	require.Equal(t, before+2*11, plan.Load(roots), "an object's first and last byte are read, and none beyond a slice's length")
	require.Zero(t, plan.Load(append(make([]*testRoot, BatchSize), root)))
}

func TestPathThatDoesNotFitTheTypePanics(t *testing.T) {
	for _, path := range []string{"missing", "leaf.0", "inline.leaves.value", "table.1", "name.0"} {
		require.Panics(t, func() { NewPlan[testRoot](path) }, path)
	}
}
