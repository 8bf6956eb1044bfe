package main

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// A command's sandbox does not show its node, and get_node returns the earlier one if a recovery repeats the command.
// Each ticker's command therefore asks the suite, which finds the node among the ancestors of the command's process.
// The question is a file named "PID_NAMESPACE PID START_TIME", and the answer replaces its empty content.

const nodeAnswerInterval = 10 * time.Millisecond

// getQuestionDirectory is QUESTION_DIRECTORY of the workload's TICK_SCRIPT.
func getQuestionDirectory(tickFile string) string { return tickFile + ".nodes" }

// answerNodeQuestions runs until ctx ends.
func answerNodeQuestions(ctx context.Context, directory string) {
	isAnswered := map[string]bool{}
	for ; ctx.Err() == nil; time.Sleep(nodeAnswerInterval) {
		questions, _ := os.ReadDir(directory) // A command without an answer makes its build hang, which is reported.
		for _, question := range questions {
			fields := strings.Fields(question.Name())
			if isAnswered[question.Name()] || len(fields) < 2 {
				continue
			}
			// A command without a process has been killed, and needs no answer.
			pid, exists := findProcess(fields[0], fields[1])
			if node := findAncestorNode(pid); !exists {
				isAnswered[question.Name()] = true
			} else if node != "" {
				isAnswered[question.Name()] = os.WriteFile(filepath.Join(directory, question.Name()), []byte(node+"\n"), 0o644) == nil
			}
		}
	}
}

// findProcess returns the id, in the suite's PID namespace, of the process that has innerPID in namespace.
func findProcess(namespace, innerPID string) (pid string, exists bool) {
	directory, err := os.Open("/proc")
	if err != nil {
		return "", false
	}
	defer directory.Close()
	// The kernel lists processes by id, so a new one is usually near the end.
	pids, _ := directory.Readdirnames(-1)
	for _, pid := range slices.Backward(pids) {
		if link, _ := os.Readlink(filepath.Join("/proc", pid, "ns", "pid")); link == namespace && readLastStatusValue(pid, "NSpid:") == innerPID {
			return pid, true
		}
	}
	return "", false
}

// findAncestorNode returns the name of the node whose agent is the nearest ancestor of pid, or "" if that agent has been killed.
func findAncestorNode(pid string) string {
	for ; pid != ""; pid = readLastStatusValue(pid, "PPid:") {
		commandLine, _ := os.ReadFile(filepath.Join("/proc", pid, "cmdline"))
		arguments := strings.Split(string(commandLine), "\x00")
		if index := slices.Index(arguments, "--data-directory"); index >= 0 {
			return filepath.Base(arguments[index+1])
		}
	}
	return ""
}

// readLastStatusValue returns the last value in the line of key in the status of pid, or "" if there is no such process.
func readLastStatusValue(pid, key string) string {
	status, _ := os.ReadFile(filepath.Join("/proc", pid, "status"))
	for line := range strings.Lines(string(status)) {
		if fields := strings.Fields(line); len(fields) > 1 && fields[0] == key {
			return fields[len(fields)-1]
		}
	}
	return ""
}
