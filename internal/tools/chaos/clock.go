package chaos

import (
	"context"
	"fmt"
	"time"
)

const (
	day = 24 * time.Hour
	// maxRecordAge is the groups' max_age. No run reaches it, so any expiry is a violation.
	maxRecordAge = 7 * day
)

// injectClockJump makes the target's clock the only wrong one (I9). It stays wrong
// during the following injections, until the next jump or the target's restart.
func (i *faultInjection) injectClockJump(ctx context.Context) error {
	offset := chooseOne(i.random, maxRecordAge+day, 100*365*day, -maxRecordAge-day, -40*365*day)
	i.logEvent("  the clock is off by %v", offset)
	for _, m := range i.others {
		if err := m.setClockOffset(ctx, 0); err != nil {
			return err
		}
	}
	if err := i.target.setClockOffset(ctx, offset); err != nil {
		return err
	}
	return i.holdFault(ctx, maxFaultDuration)
}

func (m *member) setClockOffset(ctx context.Context, offset time.Duration) error {
	if err := m.GetFaultControl().SetClockOffset(ctx, offset); err != nil {
		return fmt.Errorf("set the clock offset of node %d to %v: %w", m.Index, offset, err)
	}
	return nil
}
