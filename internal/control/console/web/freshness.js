// Decides whether what the page shows can be believed, and gives the verdict accordingly.
//
// It runs on a timer of its own and goes by the age of the last answers, because a
// frozen server or a cut cable causes no error to react to.

import { moveTo } from './api.js';
import { $, clock, el, fill, mark, muted } from './dom.js';
import { showVerdict } from './summary.js';

// How old each answer may be, in ms. Health waits for nodes that may be frozen, so it can take longer.
const LIMITS = { fleet: 3500, series: 3500, health: 7000 };

/** feeds are what follow returned. */
export function watchFreshness(feeds) {
  setInterval(() => {
    const health = feeds.health.answer;
    const server = health?.status.server ?? location.host;
    const late = Object.keys(feeds).filter((name) => Date.now() - feeds[name].at > LIMITS[name]).map((name) => feeds[name]);
    if (late.length > 0) {
      const since = Math.min(...late.map((feed) => feed.at));
      const why = late[0].error?.message ?? 'The control server does not answer.';
      stale('silent', health, `${why} Nothing new since ${clock(since)}. Still trying.`);
      fill($('#freshness'), mark('warn'), `${server} · ${age(Date.now() - since)} old`);
      showVerdict('unknown', `No word from ${server}.`);
    } else if (health) {
      const doubt = doubtAbout(health);
      if (doubt) stale('alone', health, `${server} ${doubt}, so it may have missed changes. This is only its own view.`);
      else live();
      fill($('#freshness'), mark(doubt ? 'warn' : 'good'), `${server} · ${doubt ? 'stale' : 'live'}`);
      showVerdict(health.verdict, gist(health));
    } else {
      fill($('#verdict'), muted('Looking at the cluster…'));
    }
  }, 200);
}

/** Says why a server that answers may not know the latest, if so. */
function doubtAbout({ status, problems, controls }) {
  if (problems.some(({ code }) => code === 'no_majority')) return 'has no majority';
  const state = controls.find(({ name }) => name === status.server)?.state ?? 'waiting';
  return { adrift: 'follows no leader', waiting: 'takes no part yet', behind: 'is behind the others' }[state];
}

const gist = ({ verdict }) => ({
  healthy: 'Every host has every change in time.',
  degraded: 'Changes are saved and reach hosts, but something is wrong.',
  failing: 'Changes are refused, or do not reach the hosts.',
})[verdict];

const age = (ms) => (ms < 120_000 ? `${Math.round(ms / 1000)} s` : `${Math.round(ms / 60_000)} min`);

function stale(kind, health, reason) {
  document.body.dataset.stale = kind;
  $('#stale').hidden = false;
  fill($('#stale-reason'), el('b', {}, 'Stale. '), reason);
  const others = health?.controls.filter(({ name }) => name !== health.status.server) ?? [];
  fill($('#elsewhere'), others.map(({ name, api }) => el('button', { class: 'chip', onclick: () => moveTo(api) }, `Try ${name}`)));
}

function live() {
  delete document.body.dataset.stale;
  $('#stale').hidden = true;
}
