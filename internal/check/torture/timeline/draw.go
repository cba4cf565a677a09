package timeline

import (
	"cmp"
	"errors"
	"image/color"
	"math"
	"os"
	"slices"
	"strconv"
	"time"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgimg"
)

const (
	maxPoints = 900
	// maxLabels is how many marks can be labelled legibly. More are only shaded.
	maxLabels = 40
)

var (
	blue  = color.RGBA{0x1f, 0x66, 0xb4, 0xff}
	red   = color.RGBA{0xd6, 0x27, 0x28, 0xff}
	grey  = color.RGBA{0x90, 0x90, 0x90, 0xff}
	shade = color.NRGBA{0xff, 0xa5, 0x00, 0x38}
)

// Draw writes a PNG of throughput above waits, for the window w.
func (t *Timeline) Draw(path, title string, w Window) error {
	var answered, failed, p50, p99, longest plotter.XYs
	step := ((w.To-w.From)/Tick/maxPoints + 1) * Tick
	for at := w.From.Truncate(Tick); at+step <= w.To; at += step {
		s, x := t.Sum(Window{at, at + step}), at.Seconds()
		answered = append(answered, plotter.XY{X: x, Y: s.Rate})
		failed = append(failed, plotter.XY{X: x, Y: float64(s.Failed) / step.Seconds()})
		if s.Count > 0 {
			point := func(d time.Duration) plotter.XY { return plotter.XY{X: x, Y: max(0.1, 1000*d.Seconds())} }
			p50, p99, longest = append(p50, point(s.P50)), append(p99, point(s.P99)), append(longest, point(s.Longest))
		}
	}
	t.mu.Lock()
	marks := slices.Clone(t.marks)
	t.mu.Unlock()
	slices.SortFunc(marks, func(a, b Mark) int { return cmp.Compare(a.From, b.From) })

	top, bottom := newPlot("trades/s", bands{marks, len(marks) <= maxLabels}), newPlot("wait (ms)", bands{marks, false})
	top.Title.Text, bottom.X.Label.Text = title, "seconds"
	err := errors.Join(
		addLine(top, "failed", red, failed), addLine(top, "answered", blue, answered),
		addLine(bottom, "longest", grey, longest), addLine(bottom, "p99", red, p99), addLine(bottom, "p50", blue, p50))
	if err != nil {
		return err
	}
	top.Y.Min, top.Y.Max = 0, 1.5*max(1, top.Y.Max)
	bottom.Y.Scale, bottom.Y.Tick.Marker, bottom.Y.Min, bottom.Y.Max = plot.LogScale{}, decades{}, 0.1, 3*max(100, bottom.Y.Max)
	for _, p := range []*plot.Plot{top, bottom} {
		p.X.Min, p.X.Max = w.From.Seconds(), w.To.Seconds()
	}
	return save(path, top, bottom)
}

func newPlot(unit string, b bands) *plot.Plot {
	p := plot.New()
	p.Y.Label.Text, p.Legend.Top = unit, true
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = nil, color.Gray{0xe0}
	p.Add(grid, b)
	return p
}

func addLine(p *plot.Plot, name string, c color.Color, points plotter.XYs) error {
	line, err := plotter.NewLine(points)
	if err != nil {
		return err
	}
	line.Color = c
	p.Add(line)
	p.Legend.Add(name, line)
	return nil
}

func save(path string, top, bottom *plot.Plot) error {
	image := vgimg.New(14*vg.Inch, 7*vg.Inch)
	canvases := plot.Align([][]*plot.Plot{{top}, {bottom}}, draw.Tiles{Rows: 2, Cols: 1, PadY: 8, PadLeft: 8, PadRight: 8, PadBottom: 8}, draw.New(image))
	top.Draw(canvases[0][0])
	bottom.Draw(canvases[1][0])
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = vgimg.PngCanvas{Canvas: image}.WriteTo(f)
	return errors.Join(err, f.Close())
}

type decades struct{}

func (decades) Ticks(_, high float64) (ticks []plot.Tick) {
	for power := -1; math.Pow10(power) <= high; power++ {
		ticks = append(ticks, plot.Tick{Value: math.Pow10(power), Label: strconv.FormatFloat(math.Pow10(power), 'f', -1, 64)})
	}
	return ticks
}

// bands shades the time of each mark.
type bands struct {
	marks    []Mark
	labelled bool
}

func (b bands) Plot(c draw.Canvas, p *plot.Plot) {
	x, _ := p.Transforms(&c)
	style := p.Legend.TextStyle
	style.Font.Size, style.Rotation, style.XAlign, style.YAlign = 10, math.Pi/2, draw.XRight, draw.YTop
	var free vg.Length // where the last label ends
	for _, m := range b.marks {
		left := x(m.From.Seconds())
		right := max(left+1, x(m.To.Seconds()))
		c.FillPolygon(shade, c.ClipPolygonX([]vg.Point{{X: left, Y: c.Min.Y}, {X: left, Y: c.Max.Y}, {X: right, Y: c.Max.Y}, {X: right, Y: c.Min.Y}}))
		if b.labelled {
			at := max(free, left+1)
			c.FillText(style, vg.Point{X: at, Y: c.Max.Y - 2}, m.Label)
			free = at + style.Font.Size
		}
	}
}
