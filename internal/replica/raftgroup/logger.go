package raftgroup

import "fmt"

// logger drops the library's informational output, several lines for each
// election of each of thousands of groups.
type logger Group

func (l *logger) Debug(...any)          {}
func (l *logger) Debugf(string, ...any) {}
func (l *logger) Info(...any)           {}
func (l *logger) Infof(string, ...any)  {}

func (l *logger) Warning(args ...any) {
	l.shared.Logger.Debug("raft", "group_id", l.log.GroupID(), "message", fmt.Sprint(args...))
}

func (l *logger) Error(args ...any) {
	l.shared.Logger.Error("raft", "group_id", l.log.GroupID(), "message", fmt.Sprint(args...))
}

func (l *logger) Panic(args ...any) {
	panic(fmt.Sprintf("raft group %d, replica %d: %s", l.log.GroupID(), l.id, fmt.Sprint(args...)))
}

func (l *logger) Fatal(args ...any)                   { l.Panic(args...) }
func (l *logger) Warningf(format string, args ...any) { l.Warning(fmt.Sprintf(format, args...)) }
func (l *logger) Errorf(format string, args ...any)   { l.Error(fmt.Sprintf(format, args...)) }
func (l *logger) Fatalf(format string, args ...any)   { l.Panic(fmt.Sprintf(format, args...)) }
func (l *logger) Panicf(format string, args ...any)   { l.Panic(fmt.Sprintf(format, args...)) }
