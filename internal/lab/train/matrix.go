package train

import "crest/internal/step/sense"

// matrix is some rows of floats, which start stride apart.
type matrix struct {
	values             []float32
	rows, cols, stride int
}

func (m matrix) row(r int) []float32 { return m.values[r*m.stride:][:m.cols] }

// columns returns those from one to before another.
func (m matrix) columns(from, to int) matrix {
	return matrix{m.values[from:], m.rows, to - from, m.stride}
}

// reset makes m all zeros, in its old memory if that has room.
func (m *matrix) reset(rows, cols int) {
	const pad = 16 // Rows that are a power of two apart would share a few lines of a processor's cache.
	*m = matrix{append(m.values[:0], make([]float32, rows*(cols+pad)-pad)...), rows, cols, cols + pad}
}

func weightsOf(dense []float32, l sense.Layer) matrix {
	return matrix{dense[l.At:], l.Inputs, l.Cols, l.Cols}
}

// addProduct adds a times b to m.
func (m matrix) addProduct(a, b matrix) {
	for c := 0; c < m.cols; c += sense.Block {
		for r := range m.rows {
			gather(m.row(r)[c:], a.row(r), 1, b.values[c:], b.stride, b.rows)
		}
	}
}

// addTurnedProduct adds to m the transpose of a, times b.
func (m matrix) addTurnedProduct(a, b matrix) {
	for c := 0; c < m.cols; c += sense.Block {
		for r := range m.rows {
			if a.rows > 1 || a.values[r] != 0 {
				gather(m.row(r)[c:], a.values[r:], a.stride, b.values[c:], b.stride, b.rows)
			}
		}
	}
}

// plainGather adds to a block of out each of n inputs times its block of weights.
//
//nolint:unused // The assembly falls back on it.
func plainGather(out, in []float32, inStride int, weights []float32, stride, n int) {
	for i := range n {
		for c, weight := range weights[i*stride:][:sense.Block] {
			out[c] += in[i*inStride] * weight
		}
	}
}

// addScaled adds by times the block x to y.
func addScaled(y, x []float32, by float32) { gather(y, []float32{by}, 0, x, 0, 1) }
