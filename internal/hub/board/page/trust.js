// The page's security policy sends every assignment to innerHTML through here.
// Leaflet makes a few, of plain text and of one probe for SVG. Any markup is refused.
// So is any script that is loaded later, but for the tabs' shared worker.

window.trustedTypes?.createPolicy("default", {
  createHTML: (text) => (text === "<svg/>" || !text.includes("<") ? text : null),
  createScriptURL: (url) => (url === "stream.js" ? url : null),
});
