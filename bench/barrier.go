package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"strings"
	"time"

	"allstop/internal/base/wakeup"
	"allstop/internal/stop/epoch"
)

const (
	responderCommand = "responder"
	// localResponderArgument makes a responder print a loopback address, and exit when its input ends.
	localResponderArgument = "-"
	barrierLabel           = "19 bare barrier"
	// barrierAnswerSize is about that of a typical node's report.
	barrierAnswerSize = 1500
	barrierTimeout    = 10 * time.Second
)

// bareBarrier is the least that a stop needs, without any code of Allstop: a round trip to one random responder, for the
// ways of the hit and of the event, and then a request to each responder with its answer. It uses plain TCP.
type bareBarrier struct {
	addressFile  string
	processCount int
	interval     time.Duration

	connections []net.Conn
	rounds      samples
}

func defineBarrier(flags *flag.FlagSet) *bareBarrier {
	barrier := &bareBarrier{}
	flags.StringVar(&barrier.addressFile, "barrier-addresses", "", "a file with the addresses of running responders, for a bare barrier beside the scenario")
	flags.IntVar(&barrier.processCount, "barrier-processes", 0, "responders to start on this machine, for a bare barrier beside the scenario")
	flags.DurationVar(&barrier.interval, "barrier-interval", 250*time.Millisecond, "the mean time between two rounds of the bare barrier")
	return barrier
}

// measureBeside runs rounds for as long as runScenario does, and prints their figures.
func (b *bareBarrier) measureBeside(ctx context.Context, runScenario func() error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := b.connectResponders(ctx); err != nil {
		return fmt.Errorf("bare barrier: %w", err)
	}
	result := make(chan error)
	go func() { result <- b.runRounds(ctx) }()
	err := runScenario()
	cancel()
	err = errors.Join(err, <-result)
	if b.rounds.printRow(barrierLabel); len(b.rounds) > 0 {
		fmt.Printf("   rounds of the barrier above a stop's deadline of %v: %d\n", epoch.StopTimeout, b.rounds.countAbove(epoch.StopTimeout))
	}
	return err
}

// connectResponders keeps the connections and the local responders until ctx ends.
func (b *bareBarrier) connectResponders(ctx context.Context) error {
	var addresses []string
	if b.addressFile != "" {
		content, err := os.ReadFile(b.addressFile)
		if err != nil {
			return err
		}
		if addresses = strings.Fields(string(content)); len(addresses) == 0 {
			return fmt.Errorf("%s has no address, expected one on each line", b.addressFile)
		}
	}
	for range b.processCount {
		address, err := startLocalResponder(ctx)
		if err != nil {
			return err
		}
		addresses = append(addresses, address)
	}
	for _, address := range addresses {
		connection, err := (&net.Dialer{Timeout: barrierTimeout}).DialContext(ctx, "tcp", address)
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { connection.Close() })
		b.connections = append(b.connections, connection)
	}
	return nil
}

func startLocalResponder(ctx context.Context) (address string, err error) {
	executable, err := os.Executable()
	if err != nil {
		return "", err
	}
	process := exec.CommandContext(ctx, executable, responderCommand, localResponderArgument)
	process.Env = append(os.Environ(), "GOMAXPROCS=1")
	// The input stays open until this process ends, however it does.
	if _, err := process.StdinPipe(); err != nil {
		return "", err
	}
	output, err := process.StdoutPipe()
	if err != nil {
		return "", err
	}
	if err := process.Start(); err != nil {
		return "", err
	}
	address, err = bufio.NewReader(output).ReadString('\n')
	go func() { _ = process.Wait() }() // It reports the kill at the end of ctx.
	return strings.TrimSpace(address), err
}

// runRounds returns when ctx ends, or a responder fails.
func (b *bareBarrier) runRounds(ctx context.Context) error {
	for len(b.connections) > 0 && wakeup.SleepFor(ctx, b.interval/2+rand.N(b.interval)) {
		start := time.Now()
		err := callResponder(b.connections[rand.IntN(len(b.connections))])
		if err == nil {
			err = runConcurrently(b.connections, callResponder)
		}
		if ctx.Err() != nil {
			break
		}
		if err != nil {
			return fmt.Errorf("bare barrier: %w", err)
		}
		b.rounds.addSample(time.Since(start))
	}
	return nil
}

func callResponder(connection net.Conn) error {
	if err := connection.SetDeadline(time.Now().Add(barrierTimeout)); err != nil {
		return err
	}
	if _, err := connection.Write([]byte{0}); err != nil {
		return err
	}
	_, err := io.CopyN(io.Discard, connection, barrierAnswerSize)
	return err
}

// runResponder is `bench responder ADDRESS`.
func runResponder(arguments []string) error {
	if len(arguments) != 1 {
		return fmt.Errorf("responder has %d arguments, expected the address to listen on", len(arguments))
	}
	address := arguments[0]
	if address == localResponderArgument {
		address = "127.0.0.1:0"
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin) // An error ends the input too.
			os.Exit(0)
		}()
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	fmt.Println(listener.Addr())
	return serveBarrier(listener)
}

// serveBarrier answers each byte of each connection, until listener fails.
func serveBarrier(listener net.Listener) error {
	answer := make([]byte, barrierAnswerSize)
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		go func() {
			defer connection.Close()
			for request := make([]byte, 1); err == nil; {
				if _, err = io.ReadFull(connection, request); err == nil {
					_, err = connection.Write(answer)
				}
			}
		}()
	}
}
