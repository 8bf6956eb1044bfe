// Package htmlreport renders one stop of a build as a self-contained HTML page.
//
// The page loads nothing and is a pure function of the stop. Its charts are laid out here and have a
// bounded number of elements however many threads there are. Its scripts create the rows of the thread table and
// of the mailboxes on demand. Text from the build passes through package safetext, and then through html/template
// or into a text node, so it stays text.
package htmlreport

import (
	"bytes"
	"context"
	"embed"
	"fmt"
	"html/template"
	"strings"
	"sync"

	"allstop/internal/base/ids"
	"allstop/internal/base/safetext"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
)

//go:embed *.html page.css *.js
var assets embed.FS

var getPageTemplate = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("page.html").Funcs(template.FuncMap{
		"line":       safetext.EscapeLine,
		"lines":      safetext.EscapeLines,
		"count":      debugger.FormatCount,
		"number":     debugger.FormatNumber,
		"json":       formatJSON,
		"filterHelp": func() string { return debugger.FilterHelp },
	}).ParseFS(assets, "*.html"))
})

// page is the data of page.html.
type page struct {
	Style  template.CSS
	Script template.JS
	// ScriptData is the JSON of a scriptData.
	ScriptData template.JS

	Build, MainFile, Cause string
	Epoch                  ids.Epoch
	Revision               uint32
	Hazards                []string
	ThreadCount            int
	NodeCount              int
	MessageCount           int
	Statuses               []statusCount
	Details                threadDetails
	EarlierFailures        failureList
	Icicle                 *icicleCell
	Nodes                  nodeMap
	// MessageTotal is the text of MessageCount. MissingMessages is empty for a complete stop.
	MessageTotal, MissingMessages string
	MessagesError                 string
	WaitGraph                     waitDiagram
}

// scriptData is the constant `report` of the scripts.
type scriptData struct {
	threadTable
	Mailboxes []mailbox `json:"mailboxes"`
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
	var script []byte
	for _, name := range []string{"filter.js", "mailboxes.js", "page.js"} {
		content, err := assets.ReadFile(name)
		if err != nil {
			return nil, err
		}
		script = append(script, content...)
	}
	snapshot, threads := stop.GetSnapshot(), stop.ListThreads(debugger.Filter{})
	groups := debugger.MergeStacks(threads)
	waitGraph := stop.BuildWaitGraph()
	details, err := fetchThreadDetails(ctx, stop, waitGraph, groups)
	if err != nil {
		return nil, err
	}
	mailboxes, messagesErr := fetchMailboxes(ctx, stop)
	if debugger.IsRevisionReplaced(messagesErr) {
		return nil, messagesErr
	}
	encodedData, err := formatJSON(scriptData{newThreadTable(groups), mailboxes})
	if err != nil {
		return nil, err
	}
	data := page{
		Style: template.CSS(style), Script: template.JS(script), ScriptData: template.JS(encodedData),
		Build: client.FormatBuildID(snapshot.Build), MainFile: debugger.GetMainFile(stop.GetProgram()), Cause: stop.DescribeStop(),
		Epoch: snapshot.Epoch, Revision: snapshot.Revision,
		Hazards:     append(strings.FieldsFunc(stop.DescribeWarnings(), func(r rune) bool { return r == '\n' }), warnings...),
		ThreadCount: len(threads), Statuses: countStatuses(threads),
		Details: details, EarlierFailures: newFailureList(earlierFailures, failureGroupLimit),
		Icicle:    newIcicle(groups),
		Nodes:     newNodeMap(snapshot, threads),
		WaitGraph: newWaitDiagram(stop, waitGraph, groups),
	}
	if messagesErr != nil {
		data.MessagesError = messagesErr.Error()
	}
	nodes := map[string]bool{}
	for _, thread := range threads {
		data.MessageCount += int(thread.PendingCount)
		nodes[string(thread.Node)] = true
	}
	data.NodeCount, data.MessageTotal, data.MissingMessages = len(nodes), stop.FormatMessageCount(data.MessageCount), stop.DescribeMissingMessages()
	var document bytes.Buffer
	if err := getPageTemplate().Execute(&document, data); err != nil {
		return nil, fmt.Errorf("render the report of build %s: %w", data.Build, err)
	}
	return document.Bytes(), ctx.Err()
}

// AddWarning returns page, a result of RenderPage, with one more warning at its top. It is for what is known only after the stop.
func AddWarning(page []byte, text string) []byte {
	const headingEnd = "</h1>"
	return bytes.Replace(page, []byte(headingEnd), []byte(headingEnd+`<p class="hazard">`+template.HTMLEscapeString(text)+"</p>"), 1)
}

// truncateText returns at most width characters of text, the last of them an ellipsis if any is missing.
func truncateText(text string, width int) string {
	if characters := []rune(text); len(characters) > width {
		return string(characters[:width-1]) + "…"
	}
	return text
}
