// Enhancements of the server-rendered pages. Every action also works without this script.

const REFRESH_INTERVAL_MS = 2000;
const REFRESH_TIMEOUT_MS = 10000;
// A slow region can take seconds to render for a large order. The delay before its next refresh grows with that time.
const SLOW_REFRESH_TIMEOUT_MS = 120000;
const SLOW_REFRESH_DELAY_FACTOR = 9;
const MAX_SLOW_DELAY_MS = 30000;
// No event tells that the officer has stopped a request, so its form works again after this time.
const RESUBMISSION_DELAY_MS = 10000;

/**
 * Returns whether replacing `region` would discard the officer's input, focus or text selection.
 * @param {Element} region
 */
function isInUse(region) {
  const selection = getSelection();
  const hasSelectedText = selection !== null && !selection.isCollapsed && region.contains(selection.anchorNode);
  return hasSelectedText || region.querySelector(":focus-visible:not(a), input:checked, details[open]") !== null;
}

/** @param {HTMLInputElement} input */
function isEdited(input) {
  return input.value !== input.defaultValue;
}

/**
 * Replaces the content of `region` with that of `update`. A focused link keeps the focus.
 * @param {Element} region
 * @param {Element} update
 */
function replaceRegion(region, update) {
  const focusedUrl = [...region.querySelectorAll("a")].find((link) => link === document.activeElement)?.href;
  region.replaceChildren(...update.childNodes);
  [...region.querySelectorAll("a")].find((link) => link.href === focusedUrl)?.focus({ preventScroll: true });
}

/**
 * Fetches the page again and replaces the live regions that have changed.
 * @param {Element[]} regions
 * @param {boolean} isSlow
 */
async function refreshRegions(regions, isSlow) {
  const headers = { "X-Background-Refresh": isSlow ? "slow" : "quick" };
  const signal = AbortSignal.timeout(isSlow ? SLOW_REFRESH_TIMEOUT_MS : REFRESH_TIMEOUT_MS);
  const response = await fetch(location.href, { headers, signal });
  if (response.redirected) {
    // The session has ended. Sending a form keeps its text through the sign-in, but leaving the page would lose it.
    if ([...document.querySelectorAll("input")].some((input) => input.type === "text" && isEdited(input))) {
      throw new Error("the session has ended");
    }
    location.assign(response.url);
    return;
  }
  if (!response.ok) {
    throw new Error(`the refresh failed with status ${response.status}`);
  }
  const page = new DOMParser().parseFromString(await response.text(), "text/html");
  for (const region of regions) {
    const update = page.getElementById(region.id);
    if (update && update.innerHTML !== region.innerHTML && !isInUse(region)) {
      replaceRegion(region, update);
    }
  }
}

/** The selectors of the regions whose last refresh has failed. */
const outdatedSelectors = new Set();

/** @param {boolean} isSlow */
async function runRefreshLoop(isSlow) {
  const selector = isSlow ? "[data-live=slow]" : "[data-live='']";
  const regions = [...document.querySelectorAll(selector)];
  let delayMs = 0;
  while (regions.length > 0) {
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS + delayMs));
    if (!document.hidden) {
      const startMs = performance.now();
      const [outcome] = await Promise.allSettled([refreshRegions(regions, isSlow)]);
      delayMs = isSlow ? Math.min(SLOW_REFRESH_DELAY_FACTOR * (performance.now() - startMs), MAX_SLOW_DELAY_MS) : 0;
      outdatedSelectors[outcome.status === "fulfilled" ? "delete" : "add"](selector);
      document.getElementById("connection-warning")?.toggleAttribute("hidden", outdatedSelectors.size === 0);
    }
  }
}

/**
 * Refuses an oversized file before it is uploaded.
 * @param {HTMLInputElement} input
 */
function checkFileSize(input) {
  const maxBytes = Number(input.closest("[data-max-bytes]")?.getAttribute("data-max-bytes"));
  const isTooLarge = (input.files?.[0]?.size ?? 0) > maxBytes;
  input.setCustomValidity(isTooLarge ? `The file exceeds the limit of ${maxBytes / 2 ** 20} MiB.` : "");
  input.reportValidity();
}

document.addEventListener("change", ({ target }) => {
  if (!(target instanceof HTMLInputElement)) {
    return;
  }
  if (target.type === "file") {
    checkFileSize(target);
  } else if (target.hasAttribute("data-select-all")) {
    for (const checkbox of target.form?.querySelector("tbody")?.querySelectorAll("input") ?? []) {
      checkbox.checked = target.checked;
    }
  }
});

/**
 * Gives all checkboxes of one account the same state, counts the selected accounts, and stores each change at once,
 * so that it survives a reload and the browser's Back button.
 * @param {HTMLFormElement} form
 */
function trackSelection(form) {
  const checkboxes = [...form.querySelectorAll("input")].filter((input) => input.name === "account");
  /** @param {(checkbox: HTMLInputElement) => boolean} isCounted */
  const countAccounts = (isCounted) => new Set(checkboxes.filter(isCounted).map(({ value }) => value)).size;
  const otherPageCount = Number(form.selected_count.value) - countAccounts((checkbox) => checkbox.defaultChecked);
  let hasChanged = false;
  // Each request has the state of the whole page, so it also makes up for any earlier one that failed.
  const storeSelection = async () => {
    const body = new URLSearchParams([...new FormData(form)].map(([name, value]) => [name, String(value)]));
    const signal = AbortSignal.timeout(REFRESH_TIMEOUT_MS);
    const response = await fetch(form.action, { method: "POST", body, redirect: "manual", signal }).catch(() => null);
    const warning =
      response?.status === 409
        ? "The selection on other pages has changed. Reload this page to see it."
        : "The selection is not saved yet. Choose Keep the selection.";
    document.getElementById("selection-warning")?.replaceChildren(response?.type === "opaqueredirect" ? "" : warning);
  };
  /** @type {Promise<unknown>} */
  let lastRequest = Promise.resolve();
  let pendingCount = 0;
  form.addEventListener("submit", (event) => {
    if (pendingCount > 0) {
      event.preventDefault();
      lastRequest.then(() => setTimeout(() => form.requestSubmit(event.submitter)));
    }
  });
  // The listener is on the window, so that it runs after "Select all on this page" has been applied.
  addEventListener("change", ({ target }) => {
    if (!(target instanceof HTMLInputElement) || target.form !== form) {
      return;
    }
    for (const checkbox of checkboxes) {
      if (target.name === "account" && checkbox.value === target.value) {
        checkbox.checked = target.checked;
      }
    }
    const selectedCount = otherPageCount + countAccounts((checkbox) => checkbox.checked);
    form.querySelector("output")?.replaceChildren(selectedCount.toLocaleString("en"));
    hasChanged = true;
    pendingCount += 1;
    lastRequest = Promise.allSettled([lastRequest.then(storeSelection)]).then(() => {
      pendingCount -= 1;
    });
  });
  /**
   * @param {Event} event
   * @param {string} url
   */
  const navigateThroughForm = (event, url) => {
    if (hasChanged) {
      event.preventDefault();
      form.next.value = new URL(url, location.href).href;
      form.requestSubmit();
    }
  };
  document.addEventListener("click", (event) => {
    const link = event.target instanceof Element ? event.target.closest("a") : null;
    const opensOtherWindow = event.ctrlKey || event.metaKey || event.shiftKey;
    if (link && !opensOtherWindow && !link.hash && !link.pathname.includes("/files/")) {
      navigateThroughForm(event, link.href);
    }
  });
  document.querySelector("form.search")?.addEventListener("submit", (event) => {
    const search = document.querySelector("input[type=search]");
    navigateThroughForm(event, `?search=${encodeURIComponent(search instanceof HTMLInputElement ? search.value : "")}`);
  });
}

const selectionForm = document.getElementById("selection");
if (selectionForm instanceof HTMLFormElement) {
  trackSelection(selectionForm);
}

/** @type {Map<HTMLFormElement, number>} */
const submissionTimes = new Map();
// A second click or Enter would cancel the first request, and the officer would see only the refusal of the second.
document.addEventListener("submit", (event) => {
  const form = event.target;
  if (form instanceof HTMLFormElement && form.method === "post" && !event.defaultPrevented) {
    if (event.timeStamp - (submissionTimes.get(form) ?? -Infinity) < RESUBMISSION_DELAY_MS) {
      event.preventDefault();
      return;
    }
    submissionTimes.set(form, event.timeStamp);
  }
  // Shows that a slow request, such as a large upload, is in progress.
  event.submitter?.setAttribute("aria-busy", "true");
});
// The second click of a double click can also reach a button of the next page.
document.addEventListener("click", (event) => {
  if (event.detail > 1 && event.target instanceof HTMLButtonElement) {
    event.preventDefault();
  }
});
addEventListener("pageshow", () => {
  submissionTimes.clear();
  document.querySelector("[aria-busy]")?.removeAttribute("aria-busy");
});

document.querySelector("[data-print]")?.addEventListener("click", () => print());

const backButton = document.querySelector("[data-back]");
backButton?.toggleAttribute("hidden", history.length < 2);
backButton?.addEventListener("click", () => history.back());

// The server does not know the URL under which officers reach it.
document.getElementById("invitation")?.prepend(location.origin);

runRefreshLoop(false);
runRefreshLoop(true);
