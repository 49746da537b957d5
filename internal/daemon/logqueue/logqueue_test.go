package logqueue

import (
	"bufio"
	"io"
	"strconv"
	"strings"
	"testing"
)

func TestALogThatNobodyReadsHoldsUpNothingAndSaysWhatItDropped(t *testing.T) {
	reader, writer := io.Pipe()
	log := New(writer)
	for range 3 * maxLines {
		_, _ = log.Write([]byte("link down\n"))
	}
	lines := bufio.NewScanner(reader)
	kept := 0
	for lines.Scan() && lines.Text() == "link down" {
		kept++
	}
	if want := `"lines_dropped":` + strconv.Itoa(3*maxLines-kept); !strings.Contains(lines.Text(), want) {
		t.Errorf("after %d lines came %q, want %s", kept, lines.Text(), want)
	}
	log.End()
}
