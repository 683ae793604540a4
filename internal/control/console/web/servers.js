// The control servers and the reflectors, each by its own word.

import { $, TONES, el, fill, mark, number } from './dom.js';

export function showServers({ controls, reflectors, status }) {
  const role = (c) => (c.state !== 'current' ? c.state : c.name === status.leader ? 'leader' : 'follower');
  fill($('#servers'), el('table', {},
    section(['Control servers', 'State', 'Reflectors', 'Seq'], controls, role, (c) => [c.reflectors?.length ?? 0, c.seq]),
    section(['Reflectors', 'State', 'Hosts fed', 'Cursor'], reflectors, (r) => r.state, (r) => [r.fed, r.cursor])));
}

function section(titles, nodes, state, figures) {
  return el('tbody', {},
    el('tr', {}, titles.map((title) => el('th', { scope: 'col' }, title))),
    nodes.map((node) => el('tr', {},
      el('th', { scope: 'row', title: node.address }, mark(TONES[node.state]), node.name),
      el('td', {}, state(node)),
      figures(node).map((figure) => el('td', { class: 'muted' }, ['down', 'unknown'].includes(node.state) ? '–' : number(figure))))));
}
