// Draws the map's cells.

import { TONES, el } from './dom.js';

// The marks of theme.css, as corners in a unit square.
const SHAPES = {
  warn: [[.5, 0], [1, 1], [0, 1]],
  odd: [[.5, 0], [1, .5], [.5, 1], [0, .5]],
  apart: [[0, .3], [1, .3], [1, .7], [0, .7]],
  bad: [[.18, 0], [.5, .32], [.82, 0], [1, .18], [.68, .5], [1, .82], [.82, 1], [.5, .68], [.18, 1], [0, .82], [.32, .5], [0, .18]],
  none: Array.from({ length: 16 }, (_, i) => [.5 + Math.cos(i * Math.PI / 8) / 2, .5 + Math.sin(i * Math.PI / 8) / 2]),
};

export function paint(canvas, grid, hosts) {
  canvas.width = Math.round(canvas.clientWidth * devicePixelRatio);
  canvas.height = Math.round(canvas.clientHeight * devicePixelRatio);
  const pen = canvas.getContext('2d');
  pen.scale(devicePixelRatio, devicePixelRatio);
  Object.assign(pen, { font: `12px ${getComputedStyle(canvas).fontFamily}`, textAlign: 'center', textBaseline: 'middle' });
  const colours = palette();
  const { width, height } = grid.cell(0);
  const [small, named] = [Math.min(width, height) < 16, width >= 60 && height >= 28];

  const cells = hosts.map((host, i) => ({ ...grid.cell(i), name: host.name, tone: TONES[host.state] }));
  const [calm, troubled] = [cells.filter(({ tone }) => tone === 'good'), cells.filter(({ tone }) => tone !== 'good')];
  const box = ({ x, y }, grown) => {
    if (small) return pen.fillRect(x - grown, y - grown, width + 2 * grown, height + 2 * grown);
    pen.beginPath();
    pen.roundRect(x, y, width, height, grid.gap + 1);
    pen.fill();
  };
  const label = ({ x, y, name }, down) =>
    pen.fillText(name.length > 14 ? `…${name.slice(-13)}` : name, x + width / 2, y + height * down, width - 8);

  pen.fillStyle = colours.calm;
  for (const cell of calm) box(cell, 0);
  pen.fillStyle = colours.text;
  if (named) for (const cell of calm) label(cell, .5);

  // A small cell in trouble spills over its edges, so that one in 4,000 catches the eye.
  for (const cell of troubled) {
    pen.fillStyle = colours[cell.tone];
    box(cell, 3);
  }
  pen.fillStyle = colours.panel;
  const side = small ? Math.max(6, Math.min(width, height)) : Math.min(width, height) * (named ? .36 : .6);
  for (const cell of troubled) {
    const [left, top] = [cell.x + (width - side) / 2, cell.y + (height - side) / (named ? 4 : 2)];
    pen.beginPath();
    for (const [across, down] of SHAPES[cell.tone]) pen.lineTo(left + across * side, top + down * side);
    pen.fill();
    if (named) label(cell, .76);
  }
}

/** A canvas cannot use var(), so an element works the colours out. */
function palette() {
  const probe = document.body.appendChild(el('span', {}));
  const colours = {};
  for (const name of ['calm', 'text', 'panel', ...Object.keys(SHAPES)]) {
    probe.style.color = `var(--${name})`;
    colours[name] = getComputedStyle(probe).color;
  }
  probe.remove();
  return colours;
}
