package core

// Table names one ordered map of the store. Each core declares its own.
type Table string

// AnyTable stands for a loss that may have touched every table.
const AnyTable Table = ""

// Disk is the host's durable store. Reads see all earlier writes, synced or not.
// A crash keeps some prefix of the writes, which includes all that were synced,
// and never splits the writes made during one event. Nothing tells a host that
// its disk was restored from a backup.
type Disk interface {
	// Get returns nil for a key that is absent, or whose value is damaged. The caller must not change the value.
	Get(table Table, key []byte) []byte
	// Scan visits the keys from the given one upwards, until visit returns false.
	// visit may keep its arguments, but must not write to the store.
	Scan(table Table, from []byte, visit func(key, value []byte) bool)
	// Last returns the table's highest key below the given one, and its value; or nil.
	Last(table Table, below []byte) (key, value []byte)
	// Put keeps value, which must not be empty and which the caller must not change afterwards.
	Put(table Table, key, value []byte)
	Delete(table Table, key []byte)
	// Sync calls done once all earlier writes are durable, or with the error that
	// prevented it. Then nothing may be promised; the writes stay readable, and a
	// later Sync that succeeds covers them. Calls in one batch of events share a
	// sync, and complete in order. Writes that nobody syncs reach the disk within seconds.
	Sync(done func(error))
	// Err returns the error of the last attempt to write, until one succeeds. The
	// store retries by itself. Meanwhile writes pile up in memory, so cores refuse bulk data.
	Err() error
}

// Stretch names up to Most rows of a table, between two keys.
type Stretch struct {
	Table       Table
	From, Below []byte
	Most        int
	// Newest takes the highest keys, and not the lowest.
	Newest bool
}

// AfterWarming calls read once the rows can be read without waiting for a slow disk. If that takes very long, it never does.
func (e *Env) AfterWarming(rows []Stretch, read func()) {
	if disk, slow := e.Disk.(interface{ AfterWarming([]Stretch, func()) }); slow && len(rows) > 0 {
		disk.AfterWarming(rows, read)
	} else {
		read()
	}
}

// WhenWarm is AfterWarming for work of the host's own, which waits however long the disk takes.
func (e *Env) WhenWarm(rows []Stretch, read func()) {
	if disk, slow := e.Disk.(interface{ WhenWarm([]Stretch, func()) }); slow && len(rows) > 0 {
		disk.WhenWarm(rows, read)
	} else {
		read()
	}
}
