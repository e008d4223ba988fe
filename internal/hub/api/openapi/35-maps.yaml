  /v1/calls.kml:
    get:
      summary: The calls as KML
      x-role: feed
      parameters: *exported
      responses:
        "200": {description: A placemark for each scene., content: {application/vnd.google-earth.kml+xml: {}}}
        default: *error
  /v1/calls.cot:
    get:
      summary: The calls as Cursor on Target
      x-role: feed
      parameters: *exported
      responses:
        "200": {description: "A line for each scene, with an event that is stale after 5 minutes, and a delete task for each that was lately closed.", content: {text/plain: {}}}
        default: *error
