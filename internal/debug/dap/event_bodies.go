package dap

import "allstop/internal/base/ids"

// stoppedBody and continuedBody replace those of go-dap, which omit false.
type stoppedBody struct {
	Reason            string     `json:"reason"`
	Description       string     `json:"description"`
	Text              string     `json:"text,omitempty"`
	ThreadID          uint32     `json:"threadId"`
	AllThreadsStopped bool       `json:"allThreadsStopped"`
	HitBreakpointIDs  []uint32   `json:"hitBreakpointIds,omitempty"`
	Epoch             ids.Epoch  `json:"epoch"`
	Revision          uint32     `json:"revision"`
	Complete          bool       `json:"complete"`
	HitCount          int        `json:"hitCount"`
	Timing            timingBody `json:"timing"`
}

type continuedBody struct {
	ThreadID            uint32 `json:"threadId"`
	AllThreadsContinued bool   `json:"allThreadsContinued"`
}

type revisionBody struct {
	Epoch    ids.Epoch `json:"epoch"`
	Revision uint32    `json:"revision"`
}

// coalescingLimitNames is indexed by pb.CoalescingLimit.
var coalescingLimitNames = map[int32]string{1: "work", 2: "time", 3: "clock", 4: "recovery"}

// timingBody mirrors pb.StopTiming.
type timingBody struct {
	FirstHitUnixNs  int64  `json:"firstHitUnixNs"`
	OpenUnixNs      int64  `json:"openUnixNs"`
	BroadcastNs     int64  `json:"broadcastNs"`
	MedianReportNs  int64  `json:"medianReportNs"`
	LastReportNs    int64  `json:"lastReportNs"`
	PublishNs       int64  `json:"publishNs"`
	SlowestNode     string `json:"slowestNode"`
	SlowestParkNs   int64  `json:"slowestParkNs"`
	SlowestFreezeNs int64  `json:"slowestFreezeNs"`
	SlowestTotalNs  int64  `json:"slowestTotalNs"`
	CoalescingLimit string `json:"coalescingLimit,omitempty"`

	P90ReportNs             int64  `json:"p90ReportNs"`
	SlowestDirectiveQueueNs int64  `json:"slowestDirectiveQueueNs"`
	SlowestNetworkNs        int64  `json:"slowestNetworkNs"`
	SlowestEventQueueNs     int64  `json:"slowestEventQueueNs"`
	SlowestLogWaitNs        int64  `json:"slowestLogWaitNs"`
	DeliveryRoundCount      uint32 `json:"deliveryRoundCount"`
	LastRoundNs             int64  `json:"lastRoundNs"`
	LongestDelayNs          int64  `json:"longestDelayNs"`
}
