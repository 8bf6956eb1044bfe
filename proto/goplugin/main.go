// Command goplugin is a protoc plugin that runs the Go plugin named by its argument, with two changes that leave all encodings as
// they are: ids get their own types (typed_ids.go), and strings may hold any bytes (strings.go).
// A second argument is inserted into the names of the generated files, so that one plugin can run twice.
package main

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/pluginpb"
)

func runPlugin(name string, fileSuffixes []string) error {
	encoded, err := io.ReadAll(os.Stdin)
	if err == nil && name == "protoc-gen-go" {
		encoded, err = disableUTF8Validation(encoded)
	}
	if err != nil {
		return err
	}
	plugin := exec.Command(name)
	plugin.Stdin, plugin.Stderr = bytes.NewReader(encoded), os.Stderr
	if encoded, err = plugin.Output(); err != nil {
		return err
	}
	response := &pluginpb.CodeGeneratorResponse{}
	if err := proto.Unmarshal(encoded, response); err != nil {
		return err
	}
	for _, file := range response.File {
		for _, suffix := range fileSuffixes {
			file.Name = new(strings.Replace(file.GetName(), ".pb.go", "_"+suffix+".pb.go", 1))
		}
		if err := applyIDTypes(file); err != nil {
			return fmt.Errorf("rewrite %s: %w", file.GetName(), err)
		}
	}
	if encoded, err = proto.Marshal(response); err != nil {
		return err
	}
	_, err = os.Stdout.Write(encoded)
	return err
}

func main() {
	if len(os.Args) < 2 {
		log.Fatal("usage: goplugin PLUGIN [FILE_SUFFIX]")
	}
	if err := runPlugin(os.Args[1], os.Args[2:]); err != nil {
		log.Fatalf("%s: %v", os.Args[1], err)
	}
}
