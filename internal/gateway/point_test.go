package gateway

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

func TestLogNamesADevicesFirstErrorOnceThoughThePointWasUnreadBefore(t *testing.T) {
	var logged strings.Builder
	log, p := slog.New(slog.NewTextHandler(&logged, nil)), &point{name: "frequency", latest: field.Sample{Err: errUnread}}
	for range 3 {
		p.review(log)
		p.report(field.Sample{Err: errors.New("wrong password")})
	}
	if strings.Count(logged.String(), "wrong password") != 1 {
		t.Errorf("the log says:\n%s", &logged)
	}
}
