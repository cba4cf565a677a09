package wire

import (
	"encoding/hex"
	"net/http"
)

// nameHeader is sent with the upgrade of a connection on which a client takes answers to calls that it has sent to other nodes.
const nameHeader = "Catena-Client-Name"

// ClientName is what a client calls itself towards all nodes. It is random, so no other client can ask for its answers. Zero is no name.
type ClientName [16]byte

// GiveName adds to the headers of an upgrade. A write's answer may then come from its chain's tail, on the client's
// connection to that node. The head sends it too, but only along with the next frame on its stream.
// So the client must use no tag twice on any connection, and must have the head write to it when a call is late.
func GiveName(request http.Header, name ClientName) {
	request.Set(nameHeader, hex.EncodeToString(name[:]))
}

// NameOf undoes GiveName.
func NameOf(request http.Header) ClientName {
	if name, err := hex.DecodeString(request.Get(nameHeader)); err == nil && len(name) == len(ClientName{}) {
		return ClientName(name)
	}
	return ClientName{}
}
