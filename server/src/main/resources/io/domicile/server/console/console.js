// @ts-check
// Polls each jurisdiction separately, so an unavailable one delays no other. All strings are inserted as text nodes.
// The nodes judge the health; this page only adds whether its own data is current.
import {appendEntry, formatTime, renderChart, sumValues} from './charts.js';

const POLL_INTERVAL_MILLIS = 1000;
const STALE_MILLIS = 3000;
const FETCH_TIMEOUT_MILLIS = 15_000;
const MAX_EVENT_COUNT = 50;
const MAX_RESULT_COUNT = 10;

/** @typedef {import('./charts.js').Entry} Entry */
/** @typedef {{name: string, region: string, state: string, disk_full: boolean}} NodeHealth */
/** @typedef {{serving: boolean, accepts_writes: boolean, survives_region_loss: boolean, problems: string[], nodes: NodeHealth[]}} Health */
/** @typedef {{name: string, leader_counts: number[], nodes: any[]}} Region */
/**
 * @typedef {{observer: string, time_millis: number, health: Health, disks_to_retire: {node: string, disk_id: string}[],
 *   regions: Region[], unfinished_move_count: number, moves: any[]}} Sample
 */

const formatCount = new Intl.NumberFormat('en', {maximumFractionDigits: 0}).format;

/** @param {number} durationMillis */
const waitMillis = durationMillis => new Promise(resolve => setTimeout(resolve, durationMillis));

/** @param {ParentNode} parent @param {string} selector */
const getElement = (parent, selector) => /** @type {HTMLElement} */ (parent.querySelector(selector));

/** @param {string} name @returns {Promise<{body?: any, problem?: {code: string, detail: string}}>} */
async function fetchJson(name) {
  try {
    const response = await fetch(name, {signal: AbortSignal.timeout(FETCH_TIMEOUT_MILLIS)});
    if (!response.headers.get('Content-Type')?.includes('json')) {
      return {problem: {code: response.status === 403 ? 'permission_denied' : '', detail: await response.text()}};
    }
    return response.ok ? {body: await response.json()} : {problem: await response.json()};
  } catch (error) {
    return {problem: {code: '', detail: `This page cannot reach ${location.host} (${error}). It keeps trying.`}};
  }
}

/** @param {string} tag @param {string} className @param {...(Node|string)} children */
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @param {HTMLElement} list @param {HTMLElement[]} items */
function replaceItems(list, items) {
  // Replacing an unchanged list would clear the user's selection.
  if (list.textContent !== items.map(item => item.textContent).join('')) {
    list.replaceChildren(...items);
  }
}

/** @param {HTMLElement} section @param {string} severity @param {string} verdict @param {string} redundancy @param {string[]} problems */
function renderVerdict(section, severity, verdict, redundancy, problems) {
  Object.assign(getElement(section, '.badge'), {className: `badge ${severity}`, textContent: verdict});
  getElement(section, '.redundancy').textContent = redundancy;
  replaceItems(getElement(section, '.problems'), problems.map(problem => createElement('li', 'problem', problem)));
}

/** @param {HTMLElement} section @param {Sample} sample */
function renderHealth(section, {health, disks_to_retire: disks}) {
  const problems = [...health.problems, ...disks.map(disk =>
    `Moves and erasures wait for a former disk. Once it is destroyed, run 'disk retire ${disk.node} ${disk.disk_id}'.`)];
  const redundancy = health.survives_region_loss ? 'Survives the loss of a region.' : 'Would not survive the loss of a region.';
  if (health.accepts_writes) {
    renderVerdict(section, problems.length > 0 ? 'warning' : 'ok', 'Serving', redundancy, problems);
  } else {
    renderVerdict(section, 'error', health.serving ? 'Refuses writes' : 'Refuses requests', redundancy, problems);
  }
}

/** @param {HTMLElement} list @param {number} timeMillis @param {string} text */
function prependEvent(list, timeMillis, text) {
  list.prepend(createElement('li', '', createElement('time', '', formatTime(timeMillis)), text));
  [...list.children].slice(MAX_EVENT_COUNT).forEach(item => item.remove());
}

/** @param {HTMLElement} section @param {{code: string, detail: string}} problem */
function renderFailure(section, {code, detail}) {
  section.classList.add('stale');
  if (code === 'unavailable') {
    renderVerdict(section, 'error', 'No node answers', '', [detail]);
    if (!section.classList.contains('outage')) {
      section.classList.add('outage');
      prependEvent(getElement(section, '.events'), Date.now(), 'No node answers');
    }
  } else {
    renderVerdict(section, 'unknown', code === 'permission_denied' ? 'Access refused' : 'No current data',
      'The state of the jurisdiction is unknown.', [detail]);
  }
}

/** @param {HTMLElement} section @param {Sample} sample @param {Entry} entry */
function renderRegions(section, sample, {points}) {
  /** @param {Entry['points']} selected */
  const createRates = selected => ['served', 'refused'].map(field => {
    const rates = selected.flatMap(point => point[field] ?? []);
    const isRefusing = field === 'refused' && sumValues(rates) > 0;
    return createElement('td', `number ${isRefusing ? 'error' : ''}`, rates.length > 0 ? formatCount(sumValues(rates)) : '–');
  });
  /** @param {NodeHealth[]} nodes */
  const createNodeCount = nodes => {
    // Without a leader, no replica reports that it has caught up.
    const upCount = nodes.filter(node => node.state === 'up' || (node.state === 'catching_up' && !sample.health.serving)).length;
    return createElement('td', upCount < nodes.length ? 'error' : '', `${upCount}/${nodes.length}`);
  };
  getElement(section, '.regions').replaceChildren(
    ...sample.regions.map((region, index) => createElement('tr', '',
      createElement('td', `region-${index}`, region.name),
      createNodeCount(sample.health.nodes.filter(node => node.region === region.name)),
      createElement('td', '', ...region.leader_counts.flatMap((count, home) =>
        count > 0 ? [createElement('span', `leaders region-${home}`, `${sample.regions[home].name}: ${count}`)] : [])),
      ...createRates([points[index]]))),
    createElement('tr', 'total', createElement('td', '', 'Total'), createNodeCount(sample.health.nodes), createElement('td', ''), ...createRates(points)));
}

/** @param {HTMLElement} list @param {Sample} sample @param {Sample} previous @param {Entry} entry */
function renderEvents(list, sample, previous, {increases}) {
  /** @param {string} text */
  const addEvent = text => prependEvent(list, sample.time_millis, text);
  sample.health.nodes
    .filter(node => !previous.health.nodes.some(each => each.name === node.name && each.state === node.state))
    .forEach(node => addEvent(`${node.name} is ${node.state.replace('_', ' ')}`));
  increases.forEach(({elections, handovers}, index) => {
    if (elections > 0) {
      addEvent(`${sample.regions[index].name} took over ${elections} groups by election`);
    }
    if (handovers > 0) {
      addEvent(`${sample.regions[index].name} received ${handovers} groups by handover`);
    }
  });
}

/** @param {any} holder */
function describeHolder(holder) {
  if (holder.overwritten === false) {
    return `${holder.node} deleted but not overwritten (${holder.file_system})`;
  }
  return `${holder.node} ${holder.retired ? 'retired' : 'erased'}`;
}

/** @param {any} move */
function createMoveItem(move) {
  const destination = move.destination_home ?? move.destination_jurisdiction;
  const seconds = (Date.parse(move.finished_at) - Date.parse(move.started_at)) / 1000;
  const obstacles = move.waiting_for.length > 0 ? `Waiting for ${move.waiting_for.join(', ')}` : '';
  return createElement('li', '',
    move.started_at ? createElement('time', '', new Date(move.started_at).toLocaleString('en-GB', {dateStyle: 'medium', timeStyle: 'medium'})) : '',
    destination ? `Move to ${destination}: ` : 'Erasure: ',
    createElement('strong', '', move.state),
    Number.isNaN(seconds) ? '' : ` after ${seconds.toFixed(1)} s`,
    createElement('div', 'detail', move.receipt ? `Receipt: ${move.receipt.holders.map(describeHolder).join(', ')}` : obstacles),
    createElement('div', 'detail', createElement('code', '', move.move_id)));
}

/** @param {HTMLElement} section @param {Entry[]} history @param {any[]} results @param {Sample} sample @param {Sample|null} previous */
function renderSample(section, history, results, sample, previous) {
  // Two nodes have different clocks, and a rate over a time without data would hide what happened in it.
  const isContinuous = previous?.observer === sample.observer && !section.classList.contains('stale');
  const entry = appendEntry(history, sample, previous, isContinuous, settings.latency_bounds_seconds);
  section.classList.remove('stale');
  section.classList.add('sampled');
  renderHealth(section, sample);
  renderRegions(section, sample, entry);
  section.querySelectorAll('figure').forEach(figure =>
    renderChart(figure, history, sample.regions.map(region => region.name), (figure.dataset.fields ?? '').split(' ')));
  if (section.classList.contains('outage')) {
    section.classList.remove('outage');
    prependEvent(getElement(section, '.events'), sample.time_millis, `${sample.observer} answers`);
  }
  renderEvents(getElement(section, '.events'), sample, previous ?? sample, entry);
  const unfinished = sample.moves.filter(move => !move.finished_at);
  // Only leaders report moves.
  getElement(section, '.count').textContent =
    sample.health.serving ? `${unfinished.length} of ${formatCount(sample.unfinished_move_count)} listed` : 'unknown';
  replaceItems(getElement(section, '.unfinished'), unfinished.map(createMoveItem));
  // Each node knows only the results that it has seen itself.
  const reported = sample.moves.filter(move => move.finished_at);
  const earlier = results.filter(result => !reported.some(move => move.move_id === result.move_id));
  results.splice(0, results.length, ...[...reported, ...earlier].slice(0, MAX_RESULT_COUNT));
  replaceItems(getElement(section, '.finished'), results.map(createMoveItem));
  section.querySelectorAll('ul').forEach(list => list.classList.toggle('scrolls', list.scrollHeight > list.clientHeight));
}

/** @param {string} name */
async function pollJurisdiction(name) {
  const template = /** @type {HTMLTemplateElement} */ (getElement(document, 'template'));
  const section = document.importNode(getElement(template.content, 'section'), true);
  getElement(section, '.name').textContent = name;
  getElement(document, 'main').append(section);
  /** @type {Entry[]} */
  const history = [];
  /** @type {any[]} */
  const results = [];
  /** @type {Sample|null} */
  let previous = null;
  let staleTimer = 0;
  for (;;) {
    const interval = waitMillis(POLL_INTERVAL_MILLIS);
    const {body: sample, problem} = await fetchJson(`sample-${encodeURIComponent(name)}.json`);
    clearTimeout(staleTimer);
    if (problem) {
      renderFailure(section, problem);
    } else {
      if (sample.time_millis !== previous?.time_millis) {
        renderSample(section, history, results, sample, previous);
      }
      previous = sample;
      staleTimer = setTimeout(renderFailure, STALE_MILLIS, section, {code: '', detail: `No answer since ${formatTime(Date.now())}.`});
    }
    await interval;
  }
}

/** A move id does not name its source, so this asks every jurisdiction. @param {string} moveId @returns {Promise<{move?: any, errors: Error[]}>} */
function fetchMove(moveId) {
  return Promise.any(settings.jurisdictions.map(async name => {
    const {body: move, problem} = await fetchJson(`move-${moveId}-${encodeURIComponent(name)}.json`);
    if (problem) {
      throw new Error(`${name}: ${problem.detail}`);
    }
    return {move, errors: []};
  })).catch((/** @type {AggregateError} */ failure) => ({errors: failure.errors}));
}

let searchCount = 0;

/** Shows a move, and refreshes it until it has finished or another search starts. @param {SubmitEvent} event */
async function lookUpMove(event) {
  event.preventDefault();
  const searchNumber = ++searchCount;
  const moveId = /** @type {HTMLInputElement} */ (getElement(document, 'input')).value.trim().toLowerCase();
  const list = getElement(document, '#lookup');
  list.classList.remove('stale');
  if (!/^[0-9a-f]{32}-\d{1,9}$/.test(moveId)) {
    list.replaceChildren(createElement('li', '', 'A move id has 32 hexadecimal digits, a hyphen and a number.'));
    return;
  }
  list.replaceChildren(createElement('li', '', 'Searching.'));
  for (let isFound = false; searchNumber === searchCount; isFound = true) {
    const staleTimer = setTimeout(() => searchNumber === searchCount && list.classList.add('stale'), STALE_MILLIS);
    const {move, errors} = await fetchMove(moveId);
    clearTimeout(staleTimer);
    if (searchNumber !== searchCount) {
      return;
    }
    list.classList.toggle('stale', isFound && !move);
    if (move || !isFound) {
      replaceItems(list, move ? [createMoveItem(move)] : errors.map(error => createElement('li', '', error.message)));
      if (!move || move.finished_at) {
        return;
      }
    }
    await waitMillis(POLL_INTERVAL_MILLIS);
  }
}

/** @returns {Promise<{jurisdictions: string[], latency_bounds_seconds: number[]}>} */
async function fetchSettings() {
  for (;;) {
    const {body, problem} = await fetchJson('settings.json');
    getElement(document, '#notice').textContent = problem?.detail ?? '';
    if (body) {
      return body;
    }
    await waitMillis(POLL_INTERVAL_MILLIS);
  }
}

const settings = await fetchSettings();
settings.jurisdictions.forEach(pollJurisdiction);
getElement(document, 'form').addEventListener('submit', lookUpMove);
