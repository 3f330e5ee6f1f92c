// Keeps an open page up to date. It changes only the nodes that differ, so focus, selection,
// scrolling and folded sections stay. While no fresh page can be had, the last one stays up.
'use strict';

const PAUSE_MILLIS = 2000;
const PROMPT_MILLIS = 1500;
const PATIENCE_MILLIS = 10000;
const MISSES_BEFORE_MOVING = 3;

const main = document.querySelector('main');
const notice = document.getElementById('notice');
let freshAt = new Date();
let misses = 0;

const keyOf = node => node.nodeName + ' ' + (node.dataset?.key ?? '');

const inUse = node =>
  [document.activeElement, getSelection().anchorNode, getSelection().focusNode]
    .some(held => node.contains(held));

// A selection survives only in the part of a text that is not replaced.
function updateText(node, text) {
  const old = node.data;
  const shorter = Math.min(old.length, text.length);
  let head = 0;
  let tail = 0;
  while (head < shorter && old[head] === text[head]) head++;
  while (head + tail < shorter && old.at(-1 - tail) === text.at(-1 - tail)) tail++;
  node.replaceData(head, old.length - head - tail, text.slice(head, text.length - tail));
}

function update(node, fresh) {
  if (node.isEqualNode(fresh)) return;
  if (node.nodeType === Node.TEXT_NODE) return updateText(node, fresh.data);
  for (const name of new Set([...node.getAttributeNames(), ...fresh.getAttributeNames()])) {
    if (name === 'open' || node.getAttribute(name) === fresh.getAttribute(name)) continue;
    if (fresh.hasAttribute(name)) node.setAttribute(name, fresh.getAttribute(name));
    else node.removeAttribute(name);
  }
  const spare = new Map();
  for (const child of node.childNodes) {
    if (!spare.has(keyOf(child))) spare.set(keyOf(child), []);
    spare.get(keyOf(child)).push(child);
  }
  const wanted = [...fresh.childNodes].map(child => {
    const twin = spare.get(keyOf(child))?.shift();
    if (twin) update(twin, child);
    return twin ?? child;
  });
  [...spare.values()].flat().forEach(child => child.remove());
  arrange(node, wanted);
}

// A node that moves loses focus and selection, so the others move around one that has either.
function arrange(parent, wanted) {
  let next = parent.firstChild;
  for (const child of wanted) {
    while (next !== child && inUse(child)) {
      const passed = next;
      next = next.nextSibling;
      parent.append(passed);
    }
    if (next === child) next = next.nextSibling;
    else parent.insertBefore(child, next);
  }
}

function tell(trouble) {
  const words = trouble && `${trouble} This page is from ${freshAt.toLocaleTimeString()}, and keeps trying.`;
  if (notice.textContent !== words) notice.textContent = words;
}

const here = origin => origin + location.pathname + location.search;

const answering = (origin, millis) =>
  fetch(origin + '/health/live', {mode: 'no-cors', credentials: 'omit', signal: AbortSignal.timeout(millis)})
    .then(() => origin);

const anotherCoordinator = () =>
  Promise.any(main.dataset.coordinators.split(' ')
    .filter(url => url && url !== location.origin)
    .map(url => answering(url, PATIENCE_MILLIS)));

// A link to a coordinator that is down would end on the browser's own error page.
document.addEventListener('click', async event => {
  const path = event.target.closest('a:not([download])')?.getAttribute('href');
  if (!path?.startsWith('/') || event.ctrlKey || event.metaKey || event.shiftKey || event.altKey) return;
  event.preventDefault();
  const origin = await answering(location.origin, PROMPT_MILLIS).catch(anotherCoordinator).catch(() => location.origin);
  location.assign(origin + path);
});

async function refresh() {
  const reply = await fetch(here(location.origin), {
    headers: {Accept: 'text/html'},
    redirect: 'manual',
    signal: AbortSignal.timeout(PATIENCE_MILLIS),
  });
  const page = new DOMParser().parseFromString(await reply.text(), 'text/html');
  misses = 0;
  if (!page.querySelector('main') || reply.status >= 500) {
    return tell('The cluster cannot answer just now.');
  }
  // A page's policy lets it reach only the coordinators that it was loaded with. An error has none.
  const reachable = main.dataset.coordinators.split(' ');
  const named = page.querySelector('main').dataset.coordinators ?? '';
  if (named.split(' ').some(url => url && !reachable.includes(url))) return location.reload();
  update(main, page.querySelector('main'));
  document.title = page.title;
  freshAt = new Date();
  tell('');
}

async function tick() {
  if ('final' in main.dataset) return;
  const slow = setTimeout(() => notice.textContent || tell('This coordinator is slow to answer.'), 2 * PROMPT_MILLIS);
  try {
    await refresh();
  } catch (trouble) {
    tell('This coordinator does not answer.');
    const frozen = trouble.name === 'TimeoutError' && !await answering(location.origin, PROMPT_MILLIS).catch(() => false);
    if (++misses >= MISSES_BEFORE_MOVING || frozen) {
      await anotherCoordinator().then(url => location.replace(here(url) + location.hash), () => {});
    }
  }
  clearTimeout(slow);
  setTimeout(tick, PAUSE_MILLIS);
}

setTimeout(tick, PAUSE_MILLIS);
