  /v1/alerts.atom:
    get:
      summary: An Atom index of the live CAP message, for CAP readers
      x-role: feed
      parameters: [*oneDistrict]
      responses:
        "200": {description: "Its link carries a feed's own token.", content: {application/atom+xml: {}}}
        "304": *unchanged
        default: *error
