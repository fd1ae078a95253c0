package agent

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestOnlyLastingCardsNameAMachine(t *testing.T) {
	file := func(text string) *fstest.MapFile { return &fstest.MapFile{Data: []byte(text + "\n")} }
	require.Equal(t, []string{"02:00:00:00:00:01"}, machineOf(fstest.MapFS{
		"eth0/device/vendor": file("0x1af4"), "eth0/address": file("02:00:00:00:00:01"), "eth0/addr_assign_type": file("0"),
		"usb0/device/vendor": file("0x0b95"), "usb0/address": file("02:00:00:00:00:02"), "usb0/addr_assign_type": file("1"),
		"veth1/address": file("02:00:00:00:00:03"), "veth1/addr_assign_type": file("3"),
	}).Hardware)
}
