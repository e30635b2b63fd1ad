package chaos

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/backup"
)

func TestShedAppendInterruptsARestoreWithoutAViolation(t *testing.T) {
	for code, expected := range map[api.Code]bool{api.Code_CODE_OVERLOADED: true, api.Code_CODE_OFFSET_MISMATCH: false} {
		err := backup.GroupErrors{"g": fmt.Errorf("append the batch: %w", api.Refusedf(code, "injected"))}
		require.Equal(t, expected, isUnavailability(err), code)
	}
}
