package chaos

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/backup"
	"github.com/milvale/sidelog/internal/tools/history"
)

func TestRestoreCheckRejectsOtherRecords(t *testing.T) {
	log := []history.Record{{Offset: 0}, {Offset: 1}, {Offset: 2}}
	saved := backup.Summary{FirstOffset: 1, NextOffset: 3}
	require.NoError(t, compareRestoredRecords(log[1:], log, saved))
	require.Error(t, compareRestoredRecords(log[1:2], log, saved))
	require.Error(t, compareRestoredRecords(log[1:], log[:2], saved))
	require.Error(t, compareRestoredRecords([]history.Record{log[1], {Offset: 2, Content: history.Content{Digest: 1}}}, log, saved))
}

func TestOnlyUnavailabilityExcusesABackupFailure(t *testing.T) {
	timeout := api.Refusedf(api.Code_CODE_TIMEOUT, "no answer")
	require.True(t, isUnavailability(fmt.Errorf("partial: %w", backup.GroupErrors{"a": timeout})))
	require.True(t, isUnavailability(backup.GroupErrors{"a": api.Refusedf(api.Code_CODE_OVERLOADED, "would answer after the deadline")}))
	require.False(t, isUnavailability(backup.GroupErrors{"a": timeout, "b": errors.New("its record differs")}))
	require.False(t, isUnavailability(api.Refusedf(api.Code_CODE_CONFLICT, "has been written to")))
}
