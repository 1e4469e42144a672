// Package checkpointpb has the Protocol Buffers messages of package checkpoint.
package checkpointpb

//go:generate go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate --template {"version":"v2","plugins":[{"local":["go","run","google.golang.org/protobuf/cmd/protoc-gen-go"],"out":".","opt":"paths=source_relative"}]}
