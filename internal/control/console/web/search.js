// The search box: a combobox over /v1/search.

import { get } from './api.js';
import { $, el, muted, number } from './dom.js';

const PAUSE = 120; // ms without a key, before asking

/** choose has a function for a host's name, and one for a VM. Returns a function that starts a search. */
export function search(choose) {
  const [input, list] = [$('#query'), $('#found')];
  let timer;
  let turn = 0; // an answer is shown only if nothing has been typed or closed since it was asked for
  let active = 0;

  const options = () => [...list.querySelectorAll('[role=option]')];

  function open(...children) {
    list.replaceChildren(...children);
    list.hidden = children.length === 0;
    input.setAttribute('aria-expanded', !list.hidden);
    activate(0);
  }

  function close() {
    clearTimeout(timer);
    turn++;
    open();
  }

  function activate(index) {
    const all = options();
    active = (index + all.length) % (all.length || 1);
    all.forEach((option, i) => {
      option.id = `match-${i}`;
      option.setAttribute('aria-selected', i === active);
    });
    input.setAttribute('aria-activedescendant', all[active]?.id ?? '');
    all[active]?.scrollIntoView({ block: 'nearest' });
  }

  async function ask() {
    const q = input.value.trim();
    if (!q) return close();
    const mine = ++turn;
    const shown = await get('/v1/search', { q }).then(matches, (error) => [el('p', {}, error.message)]);
    if (mine === turn) open(...shown);
  }

  function matches({ tenants, hosts, vms, prefixes }) {
    const groups = [
      ...group('Tenants', tenants, (t) => option(t.name, t.cidr, () => find(`${t.name}/`))),
      ...group('Hosts', hosts, (h) => option(h.name, h.address, () => choose.host(h.name))),
      ...group('VMs', vms, (vm) => option(`${vm.tenant}/${vm.name}`, `${vm.address} ${vm.parked ? 'parked' : `on ${vm.host}`}`, () => choose.vm(vm))),
      ...group('Prefixes', prefixes ?? {}, (p) => option(`${p.tenant}/${p.name}`, `${p.cidr} via ${p.via.join(', ') || 'no VM'}`, () => choose.vm({ tenant: p.tenant, address: p.cidr }))),
    ];
    return groups.length ? groups : [el('p', {}, 'Nothing matches. Try part of a name, or the start of an address.')];
  }

  function group(title, { items = [], total }, show) {
    const more = total > items.length ? `: the first ${items.length} of ${number(total)}. Add a word to narrow it down.` : '';
    return total ? [el('p', {}, title + more), ...items.map(show)] : [];
  }

  const option = (name, detail, act) => el('div', { role: 'option', onclick: () => { close(); act(); } }, name, muted(detail));

  function find(query) {
    input.value = query;
    input.focus();
    ask();
  }

  input.addEventListener('input', () => {
    clearTimeout(timer);
    timer = setTimeout(ask, PAUSE);
  });
  input.addEventListener('blur', close);
  list.addEventListener('mousedown', (event) => event.preventDefault()); // or the blur would come before the click
  input.addEventListener('keydown', (event) => {
    const act = {
      ArrowDown: () => (list.hidden ? ask() : activate(active + 1)),
      ArrowUp: () => activate(active - 1),
      Enter: () => (list.hidden ? ask() : options()[active]?.click()),
      Escape: close,
    }[event.key];
    if (act) {
      event.preventDefault();
      act();
    }
  });
  addEventListener('keydown', (event) => {
    if (event.key === '/' && !event.target.matches('input')) {
      event.preventDefault();
      input.select();
      input.focus();
    }
  });
  return find;
}
