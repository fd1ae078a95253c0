package cluster

import (
	"fmt"
	"io"
	"net/http"
	"time"
)

// Await tries a step until it succeeds, and fails if that takes more than Patience.
func Await(what string, step func() error) error {
	return AwaitUntil(time.Now().Add(Patience), what, step)
}

// AwaitUntil is Await for a step whose deadline is a promise.
func AwaitUntil(deadline time.Time, what string, step func() error) error {
	for err := step(); err != nil; err = step() {
		if time.Now().After(deadline) {
			return fmt.Errorf("%s: still waiting until %s: %w", time.Now().Format(time.TimeOnly), what, err)
		}
		time.Sleep(250 * time.Millisecond)
	}
	return nil
}

var prober = http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// Get returns the body of a 200, on a connection that it does not keep.
func Get(url string) ([]byte, error) { return GetBy(&prober, url) }

// GetBy is Get with another client.
func GetBy(client *http.Client, url string) ([]byte, error) {
	response, err := client.Get(url)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", response.Status, body)
	}
	return body, err
}

// Ready fails unless the node at a base URL says that it is ready.
func Ready(url string) error {
	_, err := Get(url + "/-/ready")
	return err
}
