// The two charts. Both cover the same seconds, ten minutes at most.

import { $, clock, duration, fill, number, svg } from './dom.js';

const [LEFT, BOTTOM, TOP] = [46, 18, 6]; // room for the labels
const PROMISE = 3000; // ms within which every host must have a change

// Times range from a millisecond to seconds, so their scale is logarithmic. It is
// also fixed, so that the same height means the same on every day.
const lastHost = {
  value: (second) => second.last_host_ms,
  format: duration,
  scale: () => ({ ticks: [1, 10, 100, 1000], height: (ms) => Math.log10(Math.max(ms, 1)) / 4 }),
  summary: ({ last_host_ms: q }) => (q ? `p50 ${duration(q.p50)} · p99 ${duration(q.p99)} · max ${duration(q.max)}` : 'no change timed yet'),
  marks: (points, { y, width }) => [
    svg('line', { class: 'limit', x1: LEFT, x2: width, y1: y(PROMISE), y2: y(PROMISE) }),
    svg('text', { x: LEFT + 4, y: y(PROMISE) - 4 }, 'promised: 3 s'),
    svg('path', { class: 'dots', d: points.map((point) => `M${point}h0`).join('') }),
  ],
};

const rate = {
  value: (second) => second.changes,
  format: number,
  scale(values) {
    // One burst must not flatten ten minutes, so what is far above the usual runs off the top.
    const busy = values.filter((changes) => changes > 0).sort((a, b) => a - b);
    const most = Math.max(10, busy.length && Math.min(busy.at(-1), 3 * busy[busy.length >> 1]));
    const power = 10 ** Math.floor(Math.log10(most));
    const top = power * [1, 2, 4, 6, 8, 10].find((step) => step * power >= most);
    return { ticks: [0, top / 2, top], height: (changes) => Math.min(1, changes / top), cut: busy.at(-1) > top && top };
  },
  summary: ({ seconds }) => `peak ${number(Math.max(0, ...seconds.map((second) => second.changes)))}`,
  marks: (points, { y }) => points.length ? [
    svg('path', { class: 'area', d: `M${points[0][0]},${y(0)}L${points.join(' ')}V${y(0)}z` }),
    svg('path', { class: 'line', d: `M${points.join(' ')}` }),
  ] : [],
};

/** Returns the function that shows an answer of /v1/series. */
export function charts() {
  const both = [chart($('#last-host'), lastHost), chart($('#rate'), rate)];
  return (series) => both.forEach((show) => show(series));
}

function chart(panel, kind) {
  const plot = $('svg', panel);
  let series = { seconds: [] };
  let pointer = null; // how far across the plot, in pixels

  function draw() {
    const { clientWidth: width, clientHeight: height } = plot;
    if (width <= LEFT) return;
    const minutes = [1, 2, 3, 4, 6, 8].find((m) => series.seconds.length <= 60 * m) ?? 10;
    const end = series.seconds.at(-1)?.at ?? 0;
    const seconds = series.seconds.filter((second) => kind.value(second) !== null);
    const scale = kind.scale(seconds.map(kind.value));
    const x = (at) => +(width - ((end - at) / (60 * minutes)) * (width - LEFT)).toFixed(1);
    const y = (value) => +(height - BOTTOM - scale.height(value) * (height - BOTTOM - TOP)).toFixed(1);
    const away = (second) => Math.abs(x(second.at) - pointer);
    const pointed = pointer !== null && seconds.length > 0 && seconds.reduce((a, b) => (away(a) <= away(b) ? a : b));

    fill(plot,
      scale.ticks.flatMap((tick) => [
        svg('line', { class: 'grid', x1: LEFT, x2: width, y1: y(tick), y2: y(tick) }),
        svg('text', { x: LEFT - 6, y: y(tick) + 4, 'text-anchor': 'end' }, kind.format(tick) + (tick === scale.cut ? '+' : '')),
      ]),
      [[minutes, 'start'], [minutes / 2, 'middle'], [0, 'end']].map(([ago, anchor]) =>
        end > 0 && svg('text', { x: x(end - 60 * ago), y: height - 2, 'text-anchor': anchor }, clock(1000 * (end - 60 * ago)))),
      kind.marks(seconds.map((second) => [x(second.at), y(kind.value(second))]), { y, width }),
      pointed && svg('line', { class: 'cursor', x1: x(pointed.at), x2: x(pointed.at), y1: TOP, y2: height - BOTTOM }));
    fill($('.reading', panel), pointed ? `${kind.format(kind.value(pointed))} at ${clock(1000 * pointed.at)}` : kind.summary(series));
    plot.setAttribute('aria-label', `Chart of the last ${minutes} minutes: ${kind.summary(series)}`);
  }

  new ResizeObserver(draw).observe(plot.parentElement);
  plot.addEventListener('pointermove', (event) => { pointer = event.offsetX; draw(); });
  plot.addEventListener('pointerleave', () => { pointer = null; draw(); });
  return (answer) => { series = answer; draw(); };
}
