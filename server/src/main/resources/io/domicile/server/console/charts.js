// @ts-check
// Turns the counters of consecutive samples into rates and percentiles, and draws them.
const HISTORY_MILLIS = 120_000;
const TICK_INTERVAL_MILLIS = 30_000;
// Nodes time only a sample of the requests, so one interval has too few values for a percentile.
const LATENCY_WINDOW_MILLIS = 5000;
const CHART = {left: 40, right: 398, top: 6, bottom: 76};

/** @typedef {{served: number|null, refused: number, elections: number, handovers: number, read: number[], write: number[]}} Increase */
/** @typedef {{timeMillis: number, increases: Increase[], points: Record<string, number|null>[]}} Entry */

const formatAxisValue = new Intl.NumberFormat('en', {notation: 'compact', maximumSignificantDigits: 3}).format;

/** @param {number[]} values */
export const sumValues = values => values.reduce((sum, value) => sum + value, 0);

/** @param {number|string} time */
export const formatTime = time => new Date(time).toLocaleTimeString('en-GB');

/** @param {string} tag @param {Record<string, any>} attributes @param {...(Node|string)} children */
function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS('http://www.w3.org/2000/svg', tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.append(...children);
  return shape;
}

/**
 * Returns the increase of a region's counters. A node that restarted or missed either sample is left out.
 * @param {{nodes: any[]}} region @param {{nodes: any[]}|undefined} previousRegion @returns {Increase}
 */
function subtractCounters(region, previousRegion) {
  const pairs = region.nodes
    .map(node => [node, previousRegion?.nodes.find(previous => previous.name === node.name)])
    .filter(([node, previous]) => previous && node.started_at_millis === previous.started_at_millis);
  /** @param {(node: any) => number} getCount */
  const sumIncreases = getCount => sumValues(pairs.map(([node, previous]) => getCount(node) - getCount(previous)));
  /** @param {string} field */
  const subtractBuckets = field => Array.from(pairs[0]?.[0][field] ?? [], (_, index) => sumIncreases(node => node[field][index]));
  return {
    served: pairs.length > 0 ? sumIncreases(node => node.served) : null,
    refused: sumIncreases(node => node.refused),
    elections: sumIncreases(node => node.elections_won),
    handovers: sumIncreases(node => node.handovers_won),
    read: subtractBuckets('read_latency_counts'),
    write: subtractBuckets('write_latency_counts'),
  };
}

/**
 * Interpolates within a bucket, as histogram_quantile of Prometheus does. Returns null without observations.
 * @param {number} quantile @param {number[][]} histograms @param {number[]} bounds
 */
function estimateQuantileMillis(quantile, histograms, bounds) {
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

/**
 * Appends one entry to `history`, and drops those that have left the charts. Unless `isContinuous`, it is a gap.
 * @param {Entry[]} history @param {{time_millis: number, regions: any[]}} sample @param {any} previous
 * @param {boolean} isContinuous @param {number[]} latencyBounds @returns {Entry}
 */
export function appendEntry(history, sample, previous, isContinuous, latencyBounds) {
  const increases = sample.regions.map((region, index) => subtractCounters(region, previous?.regions[index]));
  const recent = history.filter(each => each.timeMillis > sample.time_millis - LATENCY_WINDOW_MILLIS);
  const points = increases.map((increase, index) => {
    /** @type {Record<string, number|null>} */
    const point = {};
    if (isContinuous && increase.served !== null) {
      const seconds = (sample.time_millis - previous.time_millis) / 1000;
      point.served = increase.served / seconds;
      point.refused = increase.refused / seconds;
    }
    // A refusal is quick, and its time says nothing about the service.
    const served = [...recent.map(each => each.increases[index]), increase].filter(each => (each.served ?? 0) > each.refused);
    for (const kind of point.served ? /** @type {const} */ (['read', 'write']) : []) {
      const histograms = served.map(each => each[kind]);
      point[`${kind}Median`] = estimateQuantileMillis(0.5, histograms, latencyBounds);
      point[`${kind}P99`] = estimateQuantileMillis(0.99, histograms, latencyBounds);
    }
    return point;
  });
  const entry = {timeMillis: sample.time_millis, increases, points};
  history.push(entry);
  history.splice(0, history.findIndex(each => each.timeMillis >= entry.timeMillis - HISTORY_MILLIS));
  return entry;
}

/**
 * Draws one line per region and field; those of the first field are solid. The caption has the values under the pointer,
 * or else the latest.
 * @param {HTMLElement} figure @param {Entry[]} history @param {string[]} regionNames @param {string[]} fields
 */
export function renderChart(figure, history, regionNames, fields) {
  const svg = /** @type {SVGElement} */ (figure.querySelector('svg'));
  const peak = Math.max(1, ...history.flatMap(entry => entry.points.flatMap(point => fields.map(field => point[field] ?? 0))));
  const magnitude = 10 ** Math.floor(Math.log10(peak));
  const maximum = magnitude * ([1, 2, 3, 5].find(factor => factor * magnitude >= peak) ?? 10);
  const endMillis = history[history.length - 1].timeMillis;
  /** @param {number} timeMillis */
  const scaleX = timeMillis => CHART.right - (CHART.right - CHART.left) * (endMillis - timeMillis) / HISTORY_MILLIS;
  /** @param {number} value */
  const scaleY = value => CHART.bottom - (CHART.bottom - CHART.top) * value / maximum;
  const grid = [0, maximum / 2, maximum].flatMap(value => [
    createShape('line', {x1: CHART.left, x2: CHART.right, y1: scaleY(value), y2: scaleY(value)}),
    createShape('text', {x: CHART.left - 6, y: scaleY(value) + 3}, formatAxisValue(value)),
  ]);
  for (let tick = endMillis - endMillis % TICK_INTERVAL_MILLIS; scaleX(tick) > CHART.left + 10; tick -= TICK_INTERVAL_MILLIS) {
    grid.push(
      createShape('line', {x1: scaleX(tick), x2: scaleX(tick), y1: CHART.top, y2: CHART.bottom + 14}),
      createShape('text', {x: scaleX(tick) - 2, y: CHART.bottom + 14}, formatTime(tick)));
  }
  const lines = fields.flatMap(field => regionNames.map((_, regionIndex) => {
    const values = history.map(entry => entry.points[regionIndex][field]);
    const commands = values.map((value, index) => value == null
      ? ''
      : `${values[index - 1] == null ? 'M' : 'L'}${scaleX(history[index].timeMillis)} ${scaleY(value)}h0`);
    return createShape('path', {class: `region-${regionIndex} ${field === fields[0] ? '' : 'secondary'}`, d: commands.join('')});
  }));
  const pointerX = Number(figure.dataset.pointerX ?? CHART.right);
  const selected = history.findLast(entry => scaleX(entry.timeMillis) <= pointerX) ?? history[0];
  const cursorX = scaleX(selected.timeMillis);
  svg.replaceChildren(...grid, ...lines, createShape('line', {class: 'cursor', x1: cursorX, x2: cursorX, y1: CHART.top, y2: CHART.bottom}));
  figure.querySelector('figcaption')?.replaceChildren(formatTime(selected.timeMillis), ...selected.points.map((point, index) =>
    Object.assign(document.createElement('span'), {
      className: `region-${index}`,
      textContent: `${regionNames[index]}: ${fields.map(field => point[field] == null ? '–' : formatAxisValue(point[field])).join(' / ')}`,
    })));
  svg.onpointermove = svg.onpointerleave = event => {
    figure.dataset.pointerX = String(event.type === 'pointerleave' ? CHART.right : CHART.right * event.offsetX / svg.clientWidth);
    renderChart(figure, history, regionNames, fields);
  };
}
