package promises

import (
	"encoding/binary"
	"net"

	"golang.org/x/sys/unix"
)

// socketID, socketQuestion and socketAnswer are the messages of sock_diag(7).
type socketID struct {
	Ports     [2][2]byte
	Addresses [2][16]byte
	Interface uint32
	Cookie    uint64
}

type socketQuestion struct {
	Header           unix.NlMsghdr
	Family, Protocol uint8
	_                [6]byte
	ID               socketID
}

type socketAnswer struct {
	Header unix.NlMsghdr
	_      [4]byte
	ID     socketID
	_      [16]byte
	Inode  uint32
}

// inodeOf returns that of the TCP socket with these IPv4 ends, or zero if it has closed.
// /proc/net/tcp has it too, but on a busy machine reading that takes long enough to stall the links that are not cut.
func inodeOf(local, remote *net.TCPAddr) uint32 {
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0
	}
	defer unix.Close(socket)
	question := socketQuestion{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, ID: socketID{Cookie: ^uint64(0)}}
	question.Header = unix.NlMsghdr{Len: uint32(binary.Size(question)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	for i, end := range []*net.TCPAddr{local, remote} {
		binary.BigEndian.PutUint16(question.ID.Ports[i][:], uint16(end.Port))
		copy(question.ID.Addresses[i][:], end.IP.To4())
	}
	message, _ := binary.Append(nil, binary.NativeEndian, question) // its size is fixed
	if _, err := unix.Write(socket, message); err != nil {
		return 0
	}
	message = make([]byte, 1024)
	size, err := unix.Read(socket, message)
	if err != nil {
		return 0
	}
	var answer socketAnswer
	if _, err := binary.Decode(message[:size], binary.NativeEndian, &answer); err != nil || answer.Header.Type != unix.SOCK_DIAG_BY_FAMILY {
		return 0
	}
	return answer.Inode
}
