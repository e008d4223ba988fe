  /v1/incidents.geojson:
    get:
      summary: The incidents as a layer of points
      x-role: feed
      parameters:
        - {name: status, in: query, description: As in /v1/incidents., schema: *string}
        - {name: ranked, in: query, description: As in /v1/incidents., schema: *string}
        - {name: pinned, in: query, allowEmptyValue: true, description: As in /v1/incidents., schema: *string}
        - &layerDistrict {name: district, in: query, description: Only this district's., schema: *string}
        - *geometry
      responses:
        "200": {description: "A feature for each incident, in one page.", content: {application/geo+json: {}}}
        "304": *unchanged
        default: *error
  /v1/fleet.geojson:
    get:
      summary: The cloudlets as a layer of points
      x-role: feed
      parameters: [*layerDistrict, *geometry]
      responses:
        "200": {description: "A feature for each cloudlet in service, with its `status` in the latest ranking: counted, missing or unranked.", content: {application/geo+json: {}}}
        "304": *unchanged
        default: *error
