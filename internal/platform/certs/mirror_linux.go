package certs

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// mirror is a file in this process's memory, so it needs no room on a disk and leaves no key there.
type mirror struct{ file *os.File }

// set replaces the contents in one step. The first call chooses the path.
func (m *mirror) set(contents string) error {
	fd, err := unix.MemfdCreate("terrace-certificate", unix.MFD_CLOEXEC)
	if err != nil {
		return err
	}
	next := os.NewFile(uintptr(fd), "")
	_, err = next.WriteString(contents)
	if err == nil && m.file == nil {
		m.file = next
		return nil
	}
	defer next.Close()
	if err != nil {
		return err
	}
	return unix.Dup3(fd, int(m.file.Fd()), unix.O_CLOEXEC)
}

func (m *mirror) path(string) string { return fmt.Sprint("/proc/self/fd/", m.file.Fd()) }
