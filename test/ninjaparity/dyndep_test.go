//go:build linux

package ninjaparity_test

import "testing"

func TestConsumerOfADyndepOutputRuns(t *testing.T) {
	runCases(t, allModes, map[string]string{"afterTheDyndepFile": "object.dd", "afterItsConsumer": "scanned"}, func(_ *testing.T, p *project, orderOnlyInput string) {
		p.addEdge("object.dd: ../source", `printf 'ninja_dyndep_version = 1\nbuild object | module: dyndep\n' > object.dd`)
		p.addEdge("object: ../source || object.dd", "cat ../source > module; touch object", "dyndep = object.dd")
		p.addEdge("scanned: object.dd", "touch scanned")
		p.addEdge("installed: module || "+orderOnlyInput, "cat module > installed")
		p.writeFile("out/module", "")
		for _, content := range []string{"first", "second"} {
			p.writeFile("source", content)
			p.requireBuild()
			p.requireFile("out/installed", content)
		}
	})
}
