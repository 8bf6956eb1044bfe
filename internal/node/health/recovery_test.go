package health

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
)

func TestDelayDuringARecoveryIsNoLag(t *testing.T) {
	for expectedReason, addDelay := range map[string]func(*Monitor){
		saturationReason: func(m *Monitor) { m.addSaturationCheck(starvedAgentTimes) },
		wakeupReason: func(m *Monitor) {
			for range minLateCount {
				m.addPeriodicCheck(2*maxWakeupDelay, coreTimes{})
			}
		},
		missReason: func(m *Monitor) {
			for range minMissCount {
				m.lag.stalls.addEvent(time.Now())
				m.RecordMissedStop()
				time.Sleep(missSeparation)
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := &Monitor{
				reasons: map[pb.ImpairmentKind]string{}, saturation: *newSaturationMeter(0, 0, 0, 0, 0),
				missedStop: wakeup.NewSignal(), saturationCheck: wakeup.NewSignal(), recoveries: &RecoveryTracker{},
			}
			endWork := m.recoveries.BeginWork()
			time.Sleep(time.Minute)
			addDelay(m)
			require.Nil(t, m.GetImpairment(), "during the recovery")

			endWork()
			addDelay(m)
			require.Nil(t, m.GetImpairment(), "while the samples cover the recovery")

			time.Sleep(recoveryAftermath)
			addDelay(m)
			require.Equal(t, expectedReason, m.GetImpairment().GetReason())
		})
	}
}
