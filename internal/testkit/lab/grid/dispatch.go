package grid

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/utility"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/verify"
)

const (
	orderedMW, rotationSeconds    = 40, 15
	stuckSubstation, stuckBreaker = 1, 1
)

// controlRoom is the story of one order.
type controlRoom struct {
	Utility
	out   io.Writer
	began time.Time
	// open holds the feeders that were open when that was last told.
	open []string
}

// Dispatch makes dir, and plays a dispatcher's order with a stuck breaker, a lying host and the loss of the dispatcher's own host.
// With stay it plays nothing, and leaves the grid to the user until ctx ends. The program must answer hostproc.Subcommand.
func Dispatch(ctx context.Context, dir string, out io.Writer, stay bool) (err error) {
	limited, cancel := context.WithTimeout(ctx, waitLimit)
	defer cancel()
	c := &controlRoom{out: out, Utility: Utility{Lies: true, PlainLinks: stay, Utility: utility.Utility{Substations: len(substations), Breakers: 5, LimitMW: 100, Period: period, ShortestRotation: 10 * time.Second}}}
	defer func() { err = errors.Join(err, c.Close()) }()
	fmt.Fprintf(out, "A 60 Hz grid of %d substations, each with a DNP3 RTU, a gateway, a host, a hospital and %d other feeders.\nThe breaker of %s is stuck, and an intruder holds the host of %s.\n",
		c.Substations, c.Breakers-1, c.Feeder(stuckSubstation, stuckBreaker), c.Substation(liar))
	err = c.Start(ctx, dir)
	for i := 0; err == nil && i < c.Substations; i++ {
		err = c.runGateway(ctx, i)
	}
	if err == nil {
		c.RTUs[stuckSubstation].Stick(stuckBreaker, true)
		_, err = c.Await(limited, 0, AllOn)
	}
	if err != nil {
		return err
	}
	if fmt.Fprintln(out, "Watch it at", c.Console); stay {
		fmt.Fprintf(out, "Give orders from another terminal, and interrupt this one to end:\n  export QMESH_DIR=%s\n  qmesh shed %s %d --rotate %ds --as %s\n",
			c.Folder(c.Substations), utility.Authority, orderedMW, rotationSeconds, utility.Dispatchers[0])
		<-ctx.Done()
		return nil
	}
	c.began = time.Now()
	for _, scene := range []func(context.Context) error{c.shed, c.rotate, c.loseCentre, c.rotate, c.restore, c.judge} {
		if err := scene(limited); err != nil {
			return err
		}
	}
	return nil
}

func (c *controlRoom) say(format string, args ...any) {
	fmt.Fprintf(c.out, "%5.1f s  %s\n", time.Since(c.began).Seconds(), fmt.Sprintf(format, args...))
}

// follow tells what the second centre's console shows, until it is as wanted and agrees with the breakers.
func (c *controlRoom) follow(ctx context.Context, wanted func(*qmeshv1.SheddingView) bool) error {
	for told := ""; field.Sleep(ctx, period/2); {
		v, err := c.Await(ctx, 1, func(v *qmeshv1.SheddingView) bool { return v.GetSlot() > 0 })
		if err != nil {
			return err
		}
		open, mw := c.Open()
		news := slices.Concat(listed("opened", open, c.open), listed("closed", c.open, open))
		if concerns := strings.Join(v.GetConcerns(), "; "); told != "" && concerns != told[1:] {
			news = append(news, v.GetConcerns()...)
		}
		if c.open, told = open, " "+strings.Join(v.GetConcerns(), "; "); len(news) > 0 {
			c.say("ordered %v, off %v: %s", v.GetOrderedMw(), v.GetOffMw(), strings.Join(news, "; "))
		}
		if v.GetSettled() && wanted(v) && math.Abs(mw-c.unseenMW(v, open)-v.GetOffMw()) < 0.01 {
			return nil
		}
	}
	return fmt.Errorf("the order has not settled, with %q open: %w", c.open, ctx.Err())
}

// unseenMW is the load that is truly off, of the feeders that a view calls silent and does not count.
func (c *controlRoom) unseenMW(v *qmeshv1.SheddingView, open []string) (mw float64) {
	for _, f := range v.GetFeeders() {
		if f.GetState() == qmeshv1.FeederView_STATE_SILENT && f.GetOffSince() == nil && slices.Contains(open, f.GetName()) {
			mw += f.GetMw()
		}
	}
	return mw
}

// listed puts a verb before the names that another list lacks, if there are any.
func listed(verb string, names, others []string) []string {
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(others, name) })
	if len(names) == 0 {
		return nil
	}
	return []string{verb + " " + strings.Join(names, ", ")}
}

func (c *controlRoom) shed(ctx context.Context) error {
	c.say("the dispatcher orders %d MW off, rotating every %d s", orderedMW, rotationSeconds)
	if _, err := c.Order(ctx, 0, &qmeshv1.OrderRequest{Mw: new(float64(orderedMW)), RotateS: rotationSeconds}); err != nil {
		return err
	}
	return c.follow(ctx, func(v *qmeshv1.SheddingView) bool { return v.GetOffMw() >= orderedMW })
}

// rotate waits until most of the feeders that are off have been relieved.
func (c *controlRoom) rotate(ctx context.Context) error {
	before := c.open
	return c.follow(ctx, func(v *qmeshv1.SheddingView) bool {
		return v.GetOffMw() >= orderedMW && 2*keptOff(v, before) < len(before)
	})
}

// keptOff counts those of some feeders that the order has not released.
func keptOff(v *qmeshv1.SheddingView, names []string) (count int) {
	for _, f := range v.GetFeeders() {
		if f.GetState() == qmeshv1.FeederView_STATE_OFF && slices.Contains(names, f.GetName()) {
			count++
		}
	}
	return count
}

func (c *controlRoom) loseCentre(ctx context.Context) error {
	bundle, err := c.Dispatchers[1].ExportAlarms(ctx, c.Substation(liar))
	if err != nil || len(bundle.GetProofs()) == 0 {
		return errors.Join(errors.New("the liar was not proved guilty"), err)
	}
	network, err := verify.Open(c.identity(), bundle.GetManifests()...)
	if err != nil {
		return err
	}
	proof, err := network.Proof(bundle.GetProofs()[0])
	if err != nil {
		return err
	}
	c.say("%s is silent because it is quarantined, by a proof that verifies: %s", proof.Host, proof.Offence)
	c.say("the dispatcher's host is killed")
	if err := c.kill[c.Substations](); err != nil {
		return err
	}
	if _, err = c.Await(ctx, 1, func(v *qmeshv1.SheddingView) bool { return v.GetDispatcher() == utility.Dispatchers[1] }); err == nil {
		c.say("the backup centre goes on from the saved tallies")
	}
	return err
}

func (c *controlRoom) restore(ctx context.Context) error {
	c.say("its dispatcher restores, 20 MW at a time")
	if _, err := c.Order(ctx, 1, &qmeshv1.OrderRequest{Mw: new(0.0), StageMw: 20, StageS: 2}); err != nil {
		return err
	}
	return c.follow(ctx, func(v *qmeshv1.SheddingView) bool { return v.GetOrderedMw() == 0 && keptOff(v, c.open) == 0 })
}

// judge goes by what the RTUs were sent.
func (c *controlRoom) judge(context.Context) (err error) {
	commands := 0
	for i, station := range c.RTUs {
		for _, control := range station.Controls() {
			if commands++; control.Index == 0 {
				err = errors.Join(err, fmt.Errorf("%s got a command", c.Feeder(i, 0)))
			}
		}
	}
	if err == nil {
		fmt.Fprintf(c.out, "The RTUs got %d commands, and no hospital's breaker got any.\n", commands)
	}
	if len(c.open) > 0 {
		fmt.Fprintf(c.out, "Still open, and left to SCADA: %s.\n", strings.Join(c.open, ", "))
	}
	return err
}
