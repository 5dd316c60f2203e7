// Shows the request's status until it is paid. An expired or cancelled request can still be paid.
const OPEN_INTERVAL_MS = 250;
const CLOSED_INTERVAL_MS = 3000;

const element = /** @type {HTMLElement} */ (document.getElementById("status"));

/** Returns whether the request is payable. */
async function updateStatus() {
  // Safari 15 lacks AbortSignal.timeout.
  const controller = new AbortController();
  setTimeout(() => controller.abort(), 30000);
  const response = await fetch(`${location.pathname}/status`, { signal: controller.signal });
  const { status, message, is_payable: isPayable } = await response.json();
  element.dataset.status = status;
  showMessage(message);
  document.getElementById("payment")?.toggleAttribute("hidden", !isPayable);
  return isPayable;
}

/** @param {string} message */
function showMessage(message) {
  // A screen reader announces every assignment.
  if (element.textContent !== message) element.textContent = message;
}

while (element.dataset.status !== "paid") {
  const isPayable = await updateStatus().catch(() => showMessage("Cannot reach the shop. Trying again."));
  await new Promise((resolve) => setTimeout(resolve, isPayable ? OPEN_INTERVAL_MS : CLOSED_INTERVAL_MS));
}

export {};
