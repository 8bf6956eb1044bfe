//go:build !race

package epoch_test

const defaultScheduleCount = 3000
