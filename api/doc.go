// Package api is Catena's gRPC and JSON interface. All but Failure is generated
// from proto/catena/v1/catena.proto by proto/generate.sh. Go programs usually
// want the root package instead, which talks straight to the right nodes.
package api
