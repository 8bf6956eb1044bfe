package poolhistory

import (
	"errors"
	"fmt"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// AdoptionCommand is in each refusal that only an operator can end.
const AdoptionCommand = "`allstop node adopt --data-directory DIR`"

// NodeState is what a node knows, and what an operator has declared, about its data directory.
type NodeState struct {
	// History is nil if the directory has no intact record of it.
	History *pb.PoolHistory
	// PoolID is that of the pool which the directory last joined, or 0. It is stored apart from History.
	PoolID uint64
	// LastBuild is the highest id of a build that has artifacts in the directory.
	LastBuild ids.Build
	// HasPoolArtifact means that the directory has an artifact which only this pool can have written.
	HasPoolArtifact bool
	// IsAdopted means that the directory has the declaration Adopted.
	IsAdopted bool
	// IsRunning means that the node has joined, and may run builds of History.
	IsRunning bool
}

// AdmitNode decides whether node may take part in the pool with that history. The node must first delete
// the artifacts of the builds after lastKeptBuild. A refusal says what an operator must do.
func AdmitNode(node NodeState, pool *pb.PoolHistory) (lastKeptBuild ids.Build, refusal error) {
	err := CheckCompatible(node.History, pool)
	// A backup from before pool ids gets a new id when it is restored, so the id that a node has stored since proves nothing.
	if len(pool.GetMarkers()) > 0 && pool.Markers[0].IsRestore && !node.IsRunning && (node.History == nil || errors.Is(err, ErrOtherPool)) && node.PoolID != GetPoolID(pool) {
		node.History, node.PoolID, err = nil, 0, nil
	}
	if poolID := GetPoolID(pool); node.History == nil && node.LastBuild > 0 && node.PoolID != poolID && !node.HasPoolArtifact && !node.IsAdopted {
		if node.PoolID == 0 {
			return 0, errors.New("the data directory has artifacts of builds, but no record of their pool; " +
				"if it is this pool's, stop the node and run " + AdoptionCommand + ", and otherwise start it with an empty one")
		}
		err = fmt.Errorf("%w, %016x and %016x", ErrOtherPool, node.PoolID, poolID)
	}
	divergence, hasDiverged := errors.AsType[*DivergenceError](err)
	switch {
	case err == nil:
		return node.LastBuild, nil
	case !hasDiverged:
		return 0, fmt.Errorf("the data directories of the node and the controllers do not match: %w; start the node with this pool's directory or an empty one", err)
	case !node.IsAdopted && getGeneration(pool.Markers) <= getGeneration(node.History.Markers):
		return 0, &UndeclaredLossError{Divergence: divergence, IsReversible: !hasBuildsAfter(pool, divergence.LastCommonBuild)}
	case node.IsRunning:
		return 0, errors.New("the controllers have been restored from a backup; restart the node")
	default:
		return min(divergence.LastCommonBuild, node.LastBuild), nil
	}
}

// UndeclaredLossError means that a node has seen commands which the controllers lack, and that no operator has accepted that.
type UndeclaredLossError struct {
	Divergence *DivergenceError
	// IsReversible means that the controllers have accepted no build since, so a return to their newest directories loses none.
	IsReversible bool
}

func (e *UndeclaredLossError) Error() string {
	return fmt.Sprintf("the controllers have lost state that the node has seen: %v; give them their newest data directories, "+
		"or accept the loss: stop them all and run `allstop controller restore --data-directory DIR` on one, "+
		"or for this node alone, stop it and run %s", e.Divergence, AdoptionCommand)
}

// hasBuildsAfter reports whether history has allocated an id above build, apart from the ids that markers have skipped.
func hasBuildsAfter(history *pb.PoolHistory, build ids.Build) bool {
	for _, marker := range history.Markers {
		if marker.LastBuild <= build {
			build = max(build, ids.Build(marker.LastSkippedId))
		}
	}
	return history.LastBuild > build
}
