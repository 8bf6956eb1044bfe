package main

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/pluginpb"
)

// disableUTF8Validation converts the proto3 files of an encoded request to their equivalent in edition 2023, with utf8_validation = NONE.
//
// A string may hold a path or a command's output that is not UTF-8. The code from vtprotobuf accepts that, and the protobuf runtime
// must do the same. The schemas cannot declare it themselves, because vtprotobuf does not support editions.
func disableUTF8Validation(encodedRequest []byte) ([]byte, error) {
	request := &pluginpb.CodeGeneratorRequest{}
	if err := proto.Unmarshal(encodedRequest, request); err != nil {
		return nil, err
	}
	for _, file := range request.ProtoFile {
		file.Syntax, file.Edition = new("editions"), descriptorpb.Edition_EDITION_2023.Enum()
		file.Options.Features = &descriptorpb.FeatureSet{
			FieldPresence: descriptorpb.FeatureSet_IMPLICIT.Enum(), Utf8Validation: descriptorpb.FeatureSet_NONE.Enum(),
		}
		convertOptionalFields(file.MessageType)
	}
	return proto.Marshal(request)
}

// convertOptionalFields gives each optional field explicit presence in place of its synthetic oneof. Those follow all real oneofs.
func convertOptionalFields(messages []*descriptorpb.DescriptorProto) {
	for _, message := range messages {
		for _, field := range message.Field {
			if field.GetProto3Optional() {
				field.Proto3Optional, field.OneofIndex = nil, nil
				field.Options = &descriptorpb.FieldOptions{Features: &descriptorpb.FeatureSet{FieldPresence: descriptorpb.FeatureSet_EXPLICIT.Enum()}}
				message.OneofDecl = message.OneofDecl[:len(message.OneofDecl)-1]
			}
		}
		convertOptionalFields(message.NestedType)
	}
}
