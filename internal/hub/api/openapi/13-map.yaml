  /v1/map:
    get:
      summary: The cloudlets' sites and the gazetteer
      x-role: viewer
      responses:
        "200": {description: What the map shows beside events., content: {application/json: {schema: {$ref: "#/components/schemas/Map"}}}}
        "304": *unchanged
        default: *error
  /v1/basemap:
    get:
      summary: The PMTiles file that the hub's settings name
      x-role: viewer
      parameters: [{name: Range, in: header, schema: *string}]
      responses:
        "200": {description: All of it., content: {application/vnd.pmtiles: {}}}
        "206": {description: The range., content: {application/vnd.pmtiles: {}}}
        default: *error

