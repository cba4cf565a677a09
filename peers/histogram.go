package main

import (
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// endless is the wait from which a call counts as never answered.
const endless = 10 * time.Minute

// A histogram keeps microseconds to within 1%. The zero value is empty.
type histogram struct{ micros *hdrhistogram.Histogram }

func (h *histogram) counts() *hdrhistogram.Histogram {
	if h.micros == nil {
		h.micros = hdrhistogram.New(1, endless.Microseconds(), 2)
	}
	return h.micros
}

func (h *histogram) add(d time.Duration) {
	_ = h.counts().RecordValue(min(max(d, 0), endless).Microseconds()) // it is within the range
}

func (h *histogram) merge(other *histogram) { h.counts().Merge(other.counts()) }

func (h *histogram) ms(quantile float64) float64 {
	micros := h.counts().ValueAtQuantile(100 * quantile)
	if micros >= endless.Microseconds() {
		return math.Inf(1)
	}
	return float64(micros) / 1000
}
