package incident

import (
	"bufio"
	"bytes"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"html"
	"html/template"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/operator/archive"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

//go:embed report.html
var pageSource string

// folder takes the decisions as they come, so memory does not grow with them. The page and the JSON
// begin with the figures, so their rows wait in files that have no name. Each file keeps its first error for finish.
type folder struct {
	evidence
	open                  []*output
	table                 archive.Table
	tipped, others, items *output
	added                 int
}

type output struct {
	*bufio.Writer
	file *os.File
}

func newFolder(dir string) (*folder, error) {
	f := &folder{evidence: evidence{dir: dir}}
	for _, spool := range []**output{&f.tipped, &f.others, &f.items} {
		err := f.create("spool", func(out *output) error {
			*spool = out
			return os.Remove(out.file.Name())
		})
		if err != nil {
			return nil, err
		}
	}
	return f, f.create("decisions.csv", func(out *output) error {
		f.table = archive.NewTable(out, decisionColumns...)
		return nil
	})
}

func (f *folder) create(name string, use func(*output) error) error {
	file, err := os.OpenFile(filepath.Join(f.dir, name), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o640)
	if err != nil {
		return err
	}
	out := &output{bufio.NewWriter(file), file}
	f.open = append(f.open, out)
	return use(out)
}

func (f *folder) close() {
	for _, out := range f.open {
		_ = out.file.Close() // finish has synced it.
	}
}

func (o *output) copyTo(to io.Writer) error {
	if err := o.Flush(); err != nil {
		return err
	}
	_, err := io.Copy(to, io.NewSectionReader(o.file, 0, 1<<62))
	return err
}

func (f *folder) add(d *Decision, round archive.Round) (err error) {
	if d.Evidence, err = f.evidence.add(round); err != nil {
		return err
	}
	rows := f.others
	if d.Tipped {
		rows = f.tipped
	}
	fmt.Fprintf(rows, "<tr><td>%s</tr>\n", strings.Join(d.cells(html.EscapeString), "<td>"))
	if f.added++; f.added > 1 {
		fmt.Fprint(f.items, ",")
	}
	return errors.Join(json.NewEncoder(f.items).Encode(d), f.table.Add(d.cells(archive.Text)...))
}

func (f *folder) finish(r *Report, dossier *qmeshv1.Bundle) error {
	err := errors.Join(f.flush(), f.write(hostFile, dossier), f.table.Flush(), f.writePage(r), f.writeJSON(r), f.writeFindings(r))
	for _, out := range f.open {
		err = errors.Join(err, out.Flush(), out.file.Sync())
	}
	return err
}

func (f *folder) writePage(r *Report) error {
	page := template.Must(template.New("").Funcs(template.FuncMap{"date": date}).Parse(pageSource))
	return f.create("report.html", func(out *output) error {
		section := func(heading string, rows *output) error {
			err := errors.Join(page.ExecuteTemplate(out, "table", map[string]any{"Heading": heading, "Columns": decisionColumns}), rows.copyTo(out))
			fmt.Fprintln(out, "</table>")
			return err
		}
		return errors.Join(page.Execute(out, r), section("Decisions that it tipped", f.tipped), section("Other decisions that it opened or voted in", f.others))
	})
}

func (f *folder) writeJSON(r *Report) error {
	head, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return f.create(reportFile, func(out *output) error {
		fmt.Fprintf(out, "%s,\n  \"decisions\": [\n", bytes.TrimSuffix(head, []byte("\n}")))
		defer fmt.Fprint(out, "  ]\n}\n")
		return f.items.copyTo(out)
	})
}

// writeFindings puts all but the decisions in one table.
func (f *folder) writeFindings(r *Report) error {
	return f.create("findings.csv", func(out *output) error {
		table := archive.NewTable(out, "kind", "time_utc", "about", "finding")
		add := func(kind, at, about, finding string) {
			_ = table.Add(kind, at, archive.Text(about), archive.Text(finding)) // Flush returns it.
		}
		for _, lack := range r.Lacks {
			add("lacks", "", "", lack)
		}
		for _, alarm := range r.Alarms {
			add("alarm", "", alarm.Offence, alarm.Explanation)
		}
		for _, a := range r.Authorities {
			for i, kind := range []string{"rounds", "opened", "voted", "tipped"} {
				add(kind, "", a.Name, strconv.Itoa([]int{a.Rounds, a.Opened, a.Voted, a.Tipped}[i]))
			}
		}
		for _, name := range r.Neighbours {
			add("neighbour", "", name, "")
		}
		for _, name := range r.Dependants {
			add("dependant", "", name, "")
		}
		for _, event := range r.Timeline {
			add("event", date(event.At), event.Basis, event.What)
		}
		return table.Flush()
	})
}
