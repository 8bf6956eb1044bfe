package consensus

import (
	"fmt"
	"log/slog"
)

// raftLogger passes the Raft library's warnings and errors to slog. It drops the lower levels, which
// describe every step of every election; publishStatus logs the outcomes.
type raftLogger struct{}

func (raftLogger) Debug(...any)          {}
func (raftLogger) Debugf(string, ...any) {}
func (raftLogger) Info(...any)           {}
func (raftLogger) Infof(string, ...any)  {}

func (raftLogger) Warning(values ...any) { slog.Warn("raft", "text", fmt.Sprint(values...)) }
func (raftLogger) Error(values ...any)   { slog.Error("raft", "text", fmt.Sprint(values...)) }
func (raftLogger) Fatal(values ...any)   { panic(fmt.Sprint(values...)) }
func (raftLogger) Panic(values ...any)   { panic(fmt.Sprint(values...)) }

func (l raftLogger) Warningf(format string, values ...any) { l.Warning(fmt.Sprintf(format, values...)) }
func (l raftLogger) Errorf(format string, values ...any)   { l.Error(fmt.Sprintf(format, values...)) }
func (l raftLogger) Fatalf(format string, values ...any)   { l.Fatal(fmt.Sprintf(format, values...)) }
func (l raftLogger) Panicf(format string, values ...any)   { l.Panic(fmt.Sprintf(format, values...)) }
