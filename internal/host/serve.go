package host

import "context"

// serve starts the API, and returns the function that stops it.
func (h *incarnation) serve(context.Context) (stop func(), err error) {
	return func() {}, nil
}
