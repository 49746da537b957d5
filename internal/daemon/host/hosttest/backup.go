package hosttest

import "os"

// Backup stops a running host, copies its data and starts it again.
// restore stops it if it is running, and starts it on that copy.
func (m *Mesh) Backup(name string) (restore func()) {
	m.t.Helper()
	start := func(from, to string) {
		if err := os.CopyFS(to, os.DirFS(from)); err != nil {
			m.t.Fatal(err)
		}
		m.Start(name)
		Eventually(m.t, "host "+name+" to listen", func() bool {
			status, _ := HTTP(m.Socket(name), "GET", "/", "", "")
			return status != 0
		})
	}
	data, backup := m.Folder(name).Data(), m.t.TempDir()
	m.Stop(name)
	start(data, backup)
	return func() {
		if m.stops[name] != nil {
			m.Stop(name)
		}
		m.Wipe(name)
		start(backup, data)
	}
}
