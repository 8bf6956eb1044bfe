package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"

	"allstop/test/dapclient"
)

// figuresPrefix precedes the JSON of a messageReport in the log of a build.
const figuresPrefix = "message figures: "

// poolBuild is one build of a poolRun.
type poolBuild struct {
	traffic                string
	params                 parameters
	nodeCount, offeredRate int
	// id is empty until the build is submitted.
	id         string
	hasEnded   bool
	holdsPause bool
}

// messageReport is what the receivers of a build have counted since its previous report.
type messageReport struct {
	MessageCount int       `json:"message_count"`
	DeliveryMs   histogram `json:"delivery_ms"`
}

// runBuild submits build, starts its session in sessions, and returns nil once the build has the right result.
func (r *poolRun) runBuild(ctx context.Context, build *poolBuild, sessions *sync.WaitGroup) error {
	var status dapclient.Build
	arguments := append(listRunArguments(r.env.getProgramPath(poolProgram), build.params, build.nodeCount), "--detach")
	if err := r.env.runClient(ctx, &status, arguments...); err != nil {
		return fmt.Errorf("submit: %w", err)
	}
	build.id = status.Build
	sessionCtx, endSession := context.WithCancel(ctx)
	defer endSession()
	sessions.Go(func() {
		(&poolSession{poolRun: r, build: build.id, holdsPause: build.holdsPause}).runSessions(sessionCtx)
	})

	status, err := r.waitForBuild(ctx, build.id)
	if err != nil {
		return err
	}
	build.hasEnded = true
	var result struct {
		IssuedCount  int `json:"issued_count"`
		CheckedCount int `json:"checked_count"`
	}
	if err := decodeResult(status, &result); err != nil {
		return err
	}
	if result.IssuedCount == 0 || result.CheckedCount != result.IssuedCount {
		return fmt.Errorf("the result is %s, expected equal counts above 0", status.Result)
	}
	return nil
}

// waitForBuild returns the ended build, and records the message figures in its log meanwhile.
func (r *poolRun) waitForBuild(ctx context.Context, id string) (status dapclient.Build, err error) {
	var output bytes.Buffer
	command := r.env.newCommand(ctx, "wait", id, "--json")
	command.Stdout = &output
	log, err := command.StderrPipe()
	if err != nil {
		return status, err
	}
	if err := command.Start(); err != nil {
		return status, err
	}
	lastLine, readErr := r.readLog(log)
	err = command.Wait()
	switch {
	case json.Unmarshal(output.Bytes(), &status) == nil:
		return status, readErr
	case ctx.Err() != nil:
		return status, fmt.Errorf("has not ended: %w", ctx.Err())
	default:
		return status, fmt.Errorf("allstop wait: %w: %s", err, lastLine)
	}
}

func (r *poolRun) readLog(log io.Reader) (lastLine string, err error) {
	for reader := bufio.NewReader(log); ; {
		line, readErr := reader.ReadString('\n')
		if readErr != nil {
			return lastLine, err
		}
		if _, encoded, found := strings.Cut(line, figuresPrefix); found {
			var report messageReport
			err = errors.Join(err, json.Unmarshal([]byte(encoded), &report))
			r.figures.recordMessages(report)
		} else {
			lastLine = strings.TrimSpace(line)
		}
	}
}

func (r *poolRun) killBuilds(ctx context.Context, builds []*poolBuild) error {
	err := runConcurrently(builds, func(build *poolBuild) error {
		if build.id == "" || build.hasEnded {
			return nil
		}
		return r.env.runClient(ctx, nil, "kill", build.id)
	})
	if err != nil {
		return fmt.Errorf("some builds may still run: %.300s", err.Error())
	}
	return nil
}
