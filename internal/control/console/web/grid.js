// Where each host's cell lies on the map.
//
// The number of columns depends on the number of hosts alone. So a host stays in
// the same row and column on every screen, and when a list of problems pushes the map about.

const MARGIN = 6; // room for the rings around the outer cells
const BLOCK = 10; // a large fleet is drawn in blocks of ten by ten, to count by

export class Grid {
  constructor(count, width, height) {
    const columns = Math.max(5, Math.sqrt(2.5 * count));
    const blocks = columns >= 2 * BLOCK;
    const multiple = blocks ? BLOCK : 5;
    this.columns = Math.round(columns / multiple) * multiple;
    this.across = new Axis(this.columns, width, blocks, Infinity);
    this.down = new Axis(Math.max(1, Math.ceil(count / this.columns)), height, blocks, 110);
    this.gap = Math.min(6, Math.ceil(Math.min(this.across.pitch, this.down.pitch) / 9));
  }

  cell(index) {
    const { across, down, columns, gap } = this;
    return { x: across.start(index % columns), y: down.start(Math.floor(index / columns)), width: across.pitch - gap, height: down.pitch - gap };
  }

  /** Returns -1 outside the grid. */
  indexAt(x, y) {
    const [column, row] = [this.across.at(x), this.down.at(y)];
    return column < 0 || row < 0 ? -1 : row * this.columns + column;
  }
}

/** Cells are whole device pixels, to stay sharp. What that leaves over goes between the blocks. */
class Axis {
  constructor(cells, length, blocks, largest) {
    const sharp = (pixels) => Math.floor(pixels * devicePixelRatio) / devicePixelRatio;
    const room = length - 2 * MARGIN;
    const aisles = blocks ? Math.ceil(cells / BLOCK) - 1 : 0;
    this.cells = cells;
    this.pitch = Math.max(2, sharp(Math.min(largest, (room - 2 * aisles) / cells)));
    this.aisle = aisles && sharp(Math.max(0, Math.min(8, (room - cells * this.pitch) / aisles)));
    this.first = sharp((length - cells * this.pitch - aisles * this.aisle) / 2);
  }

  start(cell) {
    return this.first + cell * this.pitch + Math.floor(cell / BLOCK) * this.aisle;
  }

  at(pixel) {
    if (pixel < this.first) return -1;
    for (let cell = 0; cell < this.cells; cell++) {
      if (pixel < this.start(cell + 1)) return cell;
    }
    return -1;
  }
}
