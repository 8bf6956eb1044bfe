package remotemake

import (
	"crypto/sha256"
	"strings"
	"sync"

	"allstop/internal/base/keyvalue"
	"allstop/internal/build/commandclassifier"
)

// maxClassifierCount bounds the memory of a build whose recipes each have their own variables.
const maxClassifierCount = 1024

// classifierSet keeps a classifier, and so its knowledge of programs, for each directory and environment. It is safe for concurrent use.
type classifierSet struct {
	patterns    []string
	mutex       sync.Mutex
	classifiers map[[sha256.Size]byte]*commandclassifier.Classifier
}

func (s *classifierSet) getClassifier(directory string, env []string) (classifier *commandclassifier.Classifier, err error) {
	key := sha256.Sum256([]byte(directory + "\x00" + strings.Join(keyvalue.RemoveKeys(env, "_", "MAKEFLAGS", "MFLAGS"), "\x00")))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if classifier = s.classifiers[key]; classifier != nil {
		return classifier, nil
	}
	if s.classifiers == nil || len(s.classifiers) == maxClassifierCount {
		s.classifiers = map[[sha256.Size]byte]*commandclassifier.Classifier{}
	}
	classifier, err = commandclassifier.NewClassifier(commandclassifier.Config{Directory: directory, Environment: env, Patterns: s.patterns})
	s.classifiers[key] = classifier
	return classifier, err
}
