package durable

import (
	"errors"
	"io/fs"
	"os"
	"time"
)

// underWay is a stamp's date while its file is being replaced, so that a crash is not taken for a restore.
var underWay = time.Unix(1e9, 0)

// Record is a file that says what has been done, and so must not be taken for whole if it is an older copy.
//
// The system dates each change of a file, and no copy keeps that date. A stamp beside the file has it as its
// time of modification, which a copy may keep. A snapshot of the whole disk keeps both, and is not noticed.
type Record struct {
	Path string
	// Restored is when the file was last found to be a copy, or to be lost. It may lack what was done before then.
	Restored time.Time
	// HadStamp may be set before Open, if the file says so of itself. One that has lost its stamp is then a copy.
	HadStamp bool
}

func (r *Record) stamp() string { return r.Path + ".stamp" }

// Open sets Restored. It comes before Replace.
func (r *Record) Open(now time.Time) error {
	text, err := os.ReadFile(r.stamp())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err == nil {
		stamp, err := os.Stat(r.stamp())
		if err != nil {
			return err
		}
		intact := stamp.ModTime().Equal(underWay) || stamp.ModTime().Equal(r.date())
		if !intact || r.Restored.UnmarshalText(text) != nil {
			r.Restored = now.Round(0)
		}
	} else if r.HadStamp {
		r.Restored = now.Round(0)
	}
	// The new stamp must not pass for a sign of a restore, however far this gets.
	next := r.stamp() + ".next"
	if err := Replace(next, []byte(r.Restored.Format(time.RFC3339Nano))); err != nil {
		return err
	}
	if err := os.Chtimes(next, time.Time{}, r.date()); err != nil {
		return err
	}
	return os.Rename(next, r.stamp())
}

// date is underWay for a file that is not there, which matches only a stamp from before the first Replace.
func (r *Record) date() time.Time {
	date, err := changed(r.Path)
	if err != nil {
		return underWay
	}
	return date
}

// Replace is the package's, and stamps the file.
func (r *Record) Replace(data []byte) error {
	if err := os.Chtimes(r.stamp(), time.Time{}, underWay); err != nil {
		return err
	}
	if err := Replace(r.Path, data); err != nil {
		return err
	}
	return os.Chtimes(r.stamp(), time.Time{}, r.date())
}
