// Package htmlreport renders one stop of a build as a self-contained HTML page.
//
// The page loads nothing and is a pure function of the stop. Its charts are laid out here and have a
// bounded number of elements however many threads there are; its script only filters the thread
// table. Text from the build passes through package safetext and html/template, so it stays text.
package htmlreport

import (
	"bytes"
	"cmp"
	"context"
	"embed"
	"fmt"
	"html/template"
	"strings"

	"allstop/internal/client"
	"allstop/internal/debugger"
	"allstop/internal/safetext"
)

//go:embed page.html page.css page.js
var assets embed.FS

var pageTemplate = template.Must(template.New("page.html").Funcs(template.FuncMap{
	"line":  safetext.EscapeLine,
	"lines": safetext.EscapeLines,
	"count": debugger.FormatCount,
	"json":  formatSelection,
}).ParseFS(assets, "page.html"))

// page is the data of page.html.
type page struct {
	Style  template.CSS
	Script template.JS

	Build, MainFile, Cause string
	Epoch                  uint64
	Revision               uint32
	Hazards                []string
	ThreadCount            int
	NodeCount              int
	MessageCount           int
	Statuses               []statusCount
	Focus                  *focus
	EarlierFailures        failureList
	Icicle                 *icicleCell
	Nodes                  nodeMap
	Mailboxes              mailboxList
	WaitGraph              waitDiagram
	Table                  threadTable
}

// RenderPage returns the page for stop. It fetches variables and messages from the build, which must
// still be stopped; where that fails, the page shows the error in their place. It fails if the
// revision was replaced meanwhile. earlierFailures are those of the build's previous stops, if known.
// The page shows warnings at its top.
func RenderPage(ctx context.Context, stop *debugger.Stop, earlierFailures []Failure, warnings ...string) ([]byte, error) {
	style, err := assets.ReadFile("page.css")
	if err != nil {
		return nil, err
	}
	script, err := assets.ReadFile("page.js")
	if err != nil {
		return nil, err
	}
	snapshot, threads := stop.GetSnapshot(), stop.ListThreads(debugger.Filter{})
	groups := debugger.MergeStacks(threads)
	focus, focusErr := newFocus(ctx, stop)
	mailboxes, mailboxErr := newMailboxList(ctx, stop)
	if err := cmp.Or(focusErr, mailboxErr); err != nil {
		return nil, err
	}
	data := page{
		Style: template.CSS(style), Script: template.JS(script),
		Build: client.FormatBuildID(snapshot.Build), MainFile: stop.GetProgram().MainFile, Cause: stop.DescribeStop(),
		Epoch: snapshot.Epoch, Revision: snapshot.Revision,
		Hazards:     append(strings.FieldsFunc(stop.DescribeHazards(), func(r rune) bool { return r == '\n' }), warnings...),
		ThreadCount: len(threads), Statuses: countStatuses(threads),
		Focus: focus, EarlierFailures: newFailureList(earlierFailures),
		Icicle:    newIcicle(groups),
		Nodes:     newNodeMap(snapshot, threads),
		Mailboxes: mailboxes,
		WaitGraph: newWaitDiagram(stop, groups),
		Table:     newThreadTable(groups),
	}
	nodes := map[string]bool{}
	for _, thread := range threads {
		data.MessageCount += int(thread.PendingCount)
		nodes[thread.Node] = true
	}
	data.NodeCount = len(nodes)
	var document bytes.Buffer
	if err := pageTemplate.Execute(&document, data); err != nil {
		return nil, fmt.Errorf("render the report of build %s: %w", data.Build, err)
	}
	return document.Bytes(), ctx.Err()
}
