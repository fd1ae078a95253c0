package scraper

import (
	"net"
	"reflect"

	commonconfig "github.com/prometheus/common/config"
)

type dialFunc = commonconfig.DialContextFunc

// wrapDial returns an option that wraps the dial function which a client would otherwise have.
//
// Prometheus gives a target behind a Unix socket its own, and then applies the caller's options. WithDialContextFunc would replace
// that one, and nothing that a dial function is given tells the target. The library has no option that wraps, so this one is made
// by reflection. If the library's types change, every test that scrapes fails.
func wrapDial(wrap func(dialFunc) dialFunc) commonconfig.HTTPClientOption {
	option := reflect.MakeFunc(reflect.TypeOf(commonconfig.WithDialContextFunc(nil)), func(options []reflect.Value) []reflect.Value {
		field := options[0].Elem().FieldByName("dialContextFunc")
		dial := reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*dialFunc)
		if *dial == nil {
			*dial = new(net.Dialer).DialContext
		}
		*dial = wrap(*dial)
		return nil
	})
	return option.Interface().(commonconfig.HTTPClientOption)
}
