package debugger

import (
	"fmt"
	"strconv"

	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/internal/language/interpreter"
)

// treeNode is a variable of the scopes that the debugger computes itself: Messages and Build.
type treeNode struct {
	name    string
	summary string
	// content, if set, is a Starlark value that supplies the summary and the children.
	content    *pb.Value
	childCount int
	indexed    bool
	getChild   func(index int) treeNode
}

func newLeaf(name string, value any) treeNode {
	return treeNode{name: name, summary: fmt.Sprint(value)}
}

func newRecord(name, summary string, fields ...treeNode) treeNode {
	return treeNode{name: name, summary: summary, childCount: len(fields), getChild: func(index int) treeNode { return fields[index] }}
}

// newList converts an element only when it is displayed.
func newList[Element any](name, summary string, elements []Element, convert func(Element) treeNode) treeNode {
	getChild := func(index int) treeNode { return convert(elements[index]) }
	return treeNode{name: name, summary: summary, childCount: len(elements), indexed: true, getChild: getChild}
}

func (s *Stop) queryTree(node treeNode, query *pb.Query) *pb.QueryResult {
	path := query.Path
	for ; len(path) > 0 && node.content == nil; path = path[1:] {
		if int(path[0]) >= node.childCount {
			return &pb.QueryResult{Error: fmt.Sprintf("child index %d is out of range; the value has %d children", path[0], node.childCount)}
		}
		node = node.getChild(int(path[0]))
	}
	if node.content != nil {
		return interpreter.QueryValue(node.content, s.program.Functions, &pb.Query{Path: path, Start: query.Start, Count: query.Count, WholeText: query.WholeText})
	}
	result := &pb.QueryResult{Variable: s.describeNode(node)}
	for index := int(query.Start); index < node.childCount && len(result.Children) < int(query.Count); index++ {
		result.Children = append(result.Children, s.describeNode(node.getChild(index)))
	}
	return result
}

func (s *Stop) describeNode(node treeNode) *pb.Variable {
	if node.content == nil {
		return &pb.Variable{Name: node.name, Value: node.summary, ChildCount: uint32(node.childCount), Indexed: node.indexed}
	}
	result := interpreter.QueryValue(node.content, s.program.Functions, &pb.Query{})
	if result.Error != "" {
		return &pb.Variable{Name: node.name, Value: "<" + result.Error + ">"}
	}
	result.Variable.Name = node.name
	return result.Variable
}

func (s *Stop) newMessageTree(thread *Thread, messages []*pb.PendingMessage) treeNode {
	tree := newList("", FormatCount(len(messages), "message"), messages, func(message *pb.PendingMessage) treeNode {
		peer := "to " + s.FormatThread(message.To)
		if message.To == thread.ID {
			peer = "from " + s.FormatThread(message.From)
		}
		return treeNode{name: fmt.Sprintf("%s #%d, %s", peer, message.Sequence, formatLocation(message)), content: message.Value, summary: UnavailableMessageValue}
	})
	tree.indexed = false
	return tree
}

func (s *Stop) newBuildTree(thread *Thread) treeNode {
	threads := s.ListThreads(Filter{})
	var hitThreads, unstoppedThreads []*Thread
	for _, other := range threads {
		if other.Hit {
			hitThreads = append(hitThreads, other)
		}
		if !other.IsStopped() {
			unstoppedThreads = append(unstoppedThreads, other)
		}
	}
	groups := MergeStacks(threads)
	return newRecord("", s.DescribeStop(),
		newLeaf("build", client.FormatBuildID(s.snapshot.Build)),
		newLeaf("epoch", s.snapshot.Epoch),
		newLeaf("revision", s.snapshot.Revision),
		s.newThreadTree("thread", thread),
		s.newThreadList("hits", hitThreads),
		newList("stacks", FormatCount(len(groups), "distinct stack"), groups, s.newGroupTree),
		s.newThreadList("not stopped", unstoppedThreads),
	)
}

func (s *Stop) newGroupTree(group *StackGroup) treeNode {
	name := fmt.Sprintf("%s like %d", FormatCount(len(group.Threads), "thread"), group.Threads[0].ID)
	return newRecord(name, describePosition(group.Threads[0]), newFrameList(group.Frames), s.newThreadList("threads", group.Threads))
}

func (s *Stop) newThreadList(name string, threads []*Thread) treeNode {
	return newList(name, FormatCount(len(threads), "thread"), threads, func(thread *Thread) treeNode {
		return s.newThreadTree(s.FormatThread(thread.ID), thread)
	})
}

func (s *Stop) newThreadTree(name string, thread *Thread) treeNode {
	fields := []treeNode{
		newLeaf("id", thread.ID),
		newLeaf("name", strconv.Quote(thread.Name)),
		newLeaf("state", thread.DescribeState()),
		newLeaf("node", thread.Node),
		newLeaf("labels", formatLabels(thread.Labels)),
	}
	if thread.Parent != 0 {
		fields = append(fields, newLeaf("spawned by", s.FormatThread(thread.Parent)))
	}
	if thread.HasSpawnSite() {
		fields = append(fields, newLeaf("spawned in", thread.SpawnSite))
	}
	if len(thread.WaitsFor) > 0 {
		fields = append(fields, newLeaf("waits for", joinSample(thread.WaitsFor, sampleSize, s.FormatThread)))
	}
	if thread.IsStopped() {
		fields = append(fields, newLeaf("attempt", thread.Attempt), newLeaf("pending messages", thread.PendingCount), newFrameList(thread.Frames))
	}
	summary := describePosition(thread) + " on " + string(thread.Node)
	if thread.HasSpawnSite() {
		summary += ", spawned in " + thread.SpawnSite.String()
	}
	return newRecord(name, summary, fields...)
}

func newFrameList(frames []Frame) treeNode {
	getChild := func(index int) treeNode { return newLeaf("#"+strconv.Itoa(index), frames[index]) }
	return treeNode{name: "frames", summary: FormatCount(len(frames), "frame"), childCount: len(frames), indexed: true, getChild: getChild}
}
