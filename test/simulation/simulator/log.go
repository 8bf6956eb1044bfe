package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"

	"allstop/test/simulation/kernel"
)

// logEvent writes a line with the virtual time and the caller's host. It has no effect on the schedule.
func logEvent(format string, arguments ...any) {
	if process := kernel.GetProcess(); !process.IsKilled {
		fmt.Fprintf(os.Stderr, "%11.6f %-6s %s\n", kernel.PeekTime().Sub(startTime).Seconds(), process.Host.Name, fmt.Sprintf(format, arguments...))
	}
}

// logHandler passes the daemons' log records to logEvent.
type logHandler struct{ attributes []slog.Attr }

func (logHandler) Enabled(context.Context, slog.Level) bool { return true }
func (h logHandler) WithGroup(string) slog.Handler          { return h }

func (h logHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return logHandler{slices.Concat(h.attributes, attributes)}
}

func (h logHandler) Handle(_ context.Context, record slog.Record) error {
	if record.Level >= slog.LevelError && !kernel.GetProcess().IsKilled {
		counts["daemon error: "+record.Message]++
	}
	logEvent("%s %s %v", record.Level, record.Message, slices.AppendSeq(slices.Clone(h.attributes), record.Attrs))
	return nil
}

// logDetail is logEvent for frequent events, which only --verbose shows.
func logDetail(format string, arguments ...any) {
	if *isVerbose {
		logEvent(format, arguments...)
	}
}
