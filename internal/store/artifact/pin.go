package artifact

import (
	"slices"

	"allstop/internal/base/ids"
)

// pinKey identifies one build's claim on an object. A build has several if several of its nodes produced the
// content, since a reader looks in the group that its reference names. A pinFetched needs no group.
type pinKey struct {
	build ids.Build
	group replicaGroup
}

// groupPins holds the claims of all builds on an object in one replica group. It has sets of builds
// instead of an entry for each, so its size does not depend on how many builds use the object.
type groupPins struct {
	group replicaGroup
	// builds holds, at kind-1, the builds whose pin has at least that kind.
	builds [pinSynced]buildSet
	// durable holds the builds with a pinSynced record that fsync has covered, or that was loaded at the start.
	durable buildSet
	replication
}

func (p *groupPins) getBuilds(minKind pinKind) buildSet { return p.builds[minKind-1] }

// removeReleasedBuilds returns those of builds that still need replicas in the group, given the ended builds.
func (p *groupPins) removeReleasedBuilds(builds, ended buildSet) buildSet {
	if p.group == groupUntilBuildEnd {
		return builds.removeBuilds(ended)
	}
	return builds
}

// raisePins applies addBuilds to the sets of kind and of the kinds below it.
func (p *groupPins) raisePins(kind pinKind, addBuilds func(buildSet) buildSet) {
	for index := range p.builds[:kind] {
		p.builds[index] = addBuilds(p.builds[index])
	}
}

// replaceSets applies replace to every set of builds.
func (p *groupPins) replaceSets(replace func(buildSet) buildSet) {
	p.raisePins(pinSynced, replace)
	p.durable, p.initiated, p.delegated = replace(p.durable), replace(p.initiated), replace(p.delegated)
	if p.handover != nil {
		p.handover.builds = replace(p.handover.builds)
	}
	for index := range p.confirmations {
		p.confirmations[index].builds = replace(p.confirmations[index].builds)
	}
}

// object is what the node knows about one digest.
type object struct {
	size int64
	copy *storedCopy // nil while the file is missing
	pins []groupPins
}

// findPins returns nil if no build pins the object in group.
func (o *object) findPins(group replicaGroup) *groupPins {
	if index := slices.IndexFunc(o.pins, func(p groupPins) bool { return p.group == group }); index >= 0 {
		return &o.pins[index]
	}
	return nil
}

func (o *object) ensurePins(group replicaGroup) *groupPins {
	if found := o.findPins(group); found != nil {
		return found
	}
	o.pins = append(o.pins, groupPins{group: group})
	return &o.pins[len(o.pins)-1]
}

// getBuilds returns the builds that have a pin of at least minKind in any group.
func (o *object) getBuilds(minKind pinKind) (builds buildSet) {
	for index := range o.pins {
		builds = builds.addBuilds(o.pins[index].getBuilds(minKind))
	}
	return builds
}

func (o *object) isPinnedBy(build ids.Build) bool {
	return slices.ContainsFunc(o.pins, func(p groupPins) bool { return p.getBuilds(pinFetched).containsBuild(build) })
}

// getDurableBuilds returns the builds whose pin in group is known to be on disk.
func (o *object) getDurableBuilds(group replicaGroup) buildSet {
	if found := o.findPins(group); found != nil {
		return found.durable
	}
	return buildSet{}
}
