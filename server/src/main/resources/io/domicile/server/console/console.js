// Polls each jurisdiction separately, so an unavailable one delays no other. All strings are inserted as text nodes.
const POLL_INTERVAL_MILLIS = 1000;
const FETCH_TIMEOUT_MILLIS = 10_000;
const HISTORY_MILLIS = 120_000;
// Nodes time only a sample of the requests, so one interval has too few values for a percentile.
const LATENCY_WINDOW_MILLIS = 5000;
const MAX_EVENT_COUNT = 50;
const CHART = {left: 40, right: 398, top: 6, bottom: 80};

const formatCount = new Intl.NumberFormat('en', {maximumFractionDigits: 0}).format;
const formatAxisValue = new Intl.NumberFormat('en', {notation: 'compact', maximumSignificantDigits: 3}).format;
const sumValues = values => values.reduce((sum, value) => sum + value, 0);

async function fetchJson(name) {
  const response = await fetch(name, {signal: AbortSignal.timeout(FETCH_TIMEOUT_MILLIS)});
  if (!response.ok) {
    throw new Error(`HTTP status ${response.status}: ${await response.text()}`);
  }
  return response.json();
}

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS('http://www.w3.org/2000/svg', tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.append(...children);
  return shape;
}

function createTime(timeMillis) {
  return createElement('time', '', new Date(timeMillis).toLocaleTimeString('en-GB'));
}

/** Returns the increase of a region's counters. A node that restarted or missed either sample is left out. */
function subtractCounters(region, previousRegion) {
  const pairs = region.nodes
    .map(node => [node, previousRegion.nodes.find(previous => previous.name === node.name)])
    .filter(([node, previous]) => previous && node.requests >= previous.requests);
  const sumIncreases = getCount => sumValues(pairs.map(([node, previous]) => getCount(node) - getCount(previous)));
  const subtractBuckets = field => (pairs[0]?.[0][field] ?? []).map((_, index) => sumIncreases(node => node[field][index]));
  return {
    requests: pairs.length > 0 ? sumIncreases(node => node.requests) : null,
    elections: sumIncreases(node => node.elections_won),
    handovers: sumIncreases(node => node.handovers_won),
    read: subtractBuckets('read_latency_counts'),
    write: subtractBuckets('write_latency_counts'),
  };
}

/** Interpolates within a bucket, as histogram_quantile of Prometheus does. Returns null without observations. */
function estimateQuantileMillis(quantile, histograms) {
  const bounds = settings.latency_bounds_seconds;
  let rank = quantile * sumValues(histograms.flat());
  if (rank <= 0) {
    return null;
  }
  for (const [index, upperBound] of bounds.entries()) {
    const count = sumValues(histograms.map(histogram => histogram[index] ?? 0));
    if (rank <= count) {
      const lowerBound = bounds[index - 1] ?? 0;
      return 1000 * (lowerBound + (upperBound - lowerBound) * rank / count);
    }
    rank -= count;
  }
  return 1000 * bounds.at(-1);
}

/** Appends one point per region to `history`, and drops the points that have left the charts. */
function appendPoints(history, sample, previous) {
  const entry = {
    timeMillis: sample.time_millis,
    points: sample.regions.map((region, index) => ({increase: subtractCounters(region, previous.regions[index])})),
  };
  history.push(entry);
  const recentEntries = history.filter(each => each.timeMillis > entry.timeMillis - LATENCY_WINDOW_MILLIS);
  entry.points.forEach((point, index) => {
    if (point.increase.requests !== null) {
      point.rate = 1000 * point.increase.requests / (sample.time_millis - previous.time_millis);
      for (const kind of ['read', 'write']) {
        const histograms = recentEntries.map(each => each.points[index].increase[kind]);
        point[`${kind}Median`] = estimateQuantileMillis(0.5, histograms);
        point[`${kind}P99`] = estimateQuantileMillis(0.99, histograms);
      }
    }
  });
  history.splice(0, history.findIndex(each => each.timeMillis >= entry.timeMillis - HISTORY_MILLIS));
}

/** Draws one line per region and field. The lines of the first field are solid. */
function renderChart(svg, history, ...fields) {
  const points = history.flatMap(entry => entry.points);
  const peak = Math.max(1, ...fields.flatMap(field => points.map(point => point[field] ?? 0)));
  const magnitude = 10 ** Math.floor(Math.log10(peak));
  const maximum = magnitude * [1, 2, 3, 5, 10].find(factor => factor * magnitude >= peak);
  const latest = history.at(-1);
  const scaleX = timeMillis => CHART.right - (CHART.right - CHART.left) * (latest.timeMillis - timeMillis) / HISTORY_MILLIS;
  const scaleY = value => CHART.bottom - (CHART.bottom - CHART.top) * value / maximum;
  const grid = [0, maximum / 2, maximum].flatMap(value => [
    createShape('line', {x1: CHART.left, x2: CHART.right, y1: scaleY(value), y2: scaleY(value)}),
    createShape('text', {x: CHART.left - 6, y: scaleY(value) + 3}, formatAxisValue(value)),
  ]);
  const lines = fields.flatMap(field => latest.points.map((_, regionIndex) => {
    const values = history.map(entry => entry.points[regionIndex][field]);
    const commands = values.map((value, index) => value == null
      ? ''
      : `${values[index - 1] == null ? 'M' : 'L'}${scaleX(history[index].timeMillis)} ${scaleY(value)}h0`);
    return createShape('path', {class: `region-${regionIndex} ${field === fields[0] ? '' : 'secondary'}`, d: commands.join('')});
  }));
  svg.replaceChildren(...grid, ...lines);
}

function renderBadge(section, severity, text) {
  Object.assign(section.querySelector('.badge'), {className: `badge ${severity}`, textContent: text, title: ''});
}

function renderRegions(section, sample, points) {
  section.querySelector('.regions').replaceChildren(...sample.regions.map((region, index) => {
    const leaders = region.leader_counts.flatMap((count, home) =>
      count > 0 ? [createElement('span', `leaders region-${home}`, `${sample.regions[home].name}: ${count}`)] : []);
    const rate = points?.[index].rate;
    return createElement('tr', '',
      createElement('td', `region-${index}`, region.name),
      createElement('td', region.nodes.length < region.node_count ? 'error' : '', `${region.nodes.length}/${region.node_count} up`),
      createElement('td', '', ...leaders),
      createElement('td', 'number', rate == null ? '–' : formatCount(rate)));
  }));
  const leaderCount = sumValues(sample.regions.flatMap(region => region.leader_counts));
  const leaderlessCount = sample.groups_per_home * sample.regions.length - leaderCount;
  const downCount = sumValues(sample.regions.map(region => region.node_count - region.nodes.length));
  // Only leaders report moves.
  section.querySelector('.count').textContent = leaderlessCount > 0 ? 'unknown' : formatCount(sample.unfinished_move_count);
  if (leaderlessCount > 0) {
    renderBadge(section, 'error', `Groups without a leader: ${leaderlessCount}`);
  } else if (downCount > 0) {
    renderBadge(section, 'warning', `Serving; nodes down: ${downCount}`);
  } else if (sample.regions.some(region => region.nodes.some(node => !node.caught_up))) {
    renderBadge(section, 'warning', 'Serving; replicas are catching up');
  } else {
    renderBadge(section, 'ok', 'Serving; all replicas caught up');
  }
}

function renderEvents(list, sample, previous, points) {
  const addEvent = text => list.prepend(createElement('li', '', createTime(sample.time_millis), text));
  sample.regions.forEach((region, index) => {
    if (region.nodes.length !== previous.regions[index].nodes.length) {
      addEvent(`${region.name}: ${region.nodes.length} of ${region.node_count} nodes respond`);
    }
  });
  points.forEach(({increase}, index) => {
    if (increase.elections > 0) {
      addEvent(`${sample.regions[index].name} took over ${increase.elections} groups by election`);
    }
    if (increase.handovers > 0) {
      addEvent(`${sample.regions[index].name} received ${increase.handovers} groups by handover`);
    }
  });
  [...list.children].slice(MAX_EVENT_COUNT).forEach(item => item.remove());
}

function describeHolder(holder) {
  if (holder.overwritten === false) {
    return `${holder.node} deleted but not overwritten (${holder.file_system})`;
  }
  return `${holder.node} ${holder.retired ? 'retired' : 'erased'}`;
}

function describeProgress(move) {
  if (move.holders) {
    return 'Receipt: ' + move.holders.map(describeHolder).join(', ');
  }
  return move.waiting_for.length > 0 ? `Waiting for ${move.waiting_for.join(', ')}` : '';
}

function renderMoves(list, moves) {
  list.replaceChildren(...moves.map(move => {
    const action = move.destination_home ? `Move to ${move.destination_home}` : 'Erasure';
    const seconds = (move.finished_at_millis - move.started_at_millis) / 1000;
    return createElement('li', '',
      move.started_at_millis > 0 ? createTime(move.started_at_millis) : '',
      `${action}: `,
      createElement('strong', '', move.state),
      move.started_at_millis > 0 && move.finished_at_millis > 0 ? ` after ${seconds.toFixed(1)} s` : '',
      createElement('div', 'detail', describeProgress(move)),
      createElement('div', 'detail', createElement('code', '', move.move_id)));
  }));
}

function renderSample(section, history, sample, previous) {
  if (previous && sample.time_millis > previous.time_millis) {
    appendPoints(history, sample, previous);
    renderChart(section.querySelector('.rate'), history, 'rate');
    renderChart(section.querySelector('.write'), history, 'writeMedian', 'writeP99');
    renderChart(section.querySelector('.read'), history, 'readMedian', 'readP99');
    renderEvents(section.querySelector('.events'), sample, previous, history.at(-1).points);
  }
  renderRegions(section, sample, history.at(-1)?.points);
  // Replacing an unchanged list would clear the user's selection of a move id.
  if (JSON.stringify(sample.moves) !== JSON.stringify(previous?.moves)) {
    renderMoves(section.querySelector('.unfinished'), sample.moves.filter(move => move.finished_at_millis === 0));
    renderMoves(section.querySelector('.finished'), sample.moves.filter(move => move.finished_at_millis > 0));
  }
}

async function pollJurisdiction(name) {
  const section = document.getElementById('jurisdiction').content.firstElementChild.cloneNode(true);
  section.querySelector('.name').textContent = name;
  document.getElementById('jurisdictions').append(section);
  const history = [];
  let previous = null;
  for (;;) {
    const interval = new Promise(resolve => setTimeout(resolve, POLL_INTERVAL_MILLIS));
    try {
      const sample = await fetchJson(`sample-${encodeURIComponent(name)}.json`);
      renderSample(section, history, sample, previous);
      section.classList.remove('stale');
      previous = sample;
    } catch (error) {
      section.classList.add('stale');
      renderBadge(section, 'error', 'No current data');
      section.querySelector('.badge').title = error.message;
    }
    await interval;
  }
}

const settings = await fetchJson('settings.json');
settings.jurisdictions.forEach(pollJurisdiction);
