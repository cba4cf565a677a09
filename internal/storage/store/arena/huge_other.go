//go:build !linux

package arena

func preferHugePages([]byte) {}

func makeResident([]byte) {}

func avoidHugePages([]byte) {}

const canReturn = false

func returnPages([]byte) {}
