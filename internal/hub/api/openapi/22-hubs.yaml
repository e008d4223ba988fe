  /v1/hubs:
    get:
      summary: The hubs, and those that were removed
      x-role: admin
      responses:
        "200": &roster
          description: The newest list that this hub knows.
          content:
            application/json:
              schema:
                type: object
                required: [number, hubs, founders]
                properties:
                  number: {type: integer, description: It rises with each change.}
                  hubs: &hubs
                    type: array
                    items: &hubMember {type: object, required: [id, public_key, peer, url, link], properties: {id: *string, public_key: *string, peer: *string, url: *string, link: *string, state: {type: string, enum: [joining, voting, leaving]}, added: *string}}
                  former: *hubs
                  founders: {type: array, items: *string}
        default: *error
    post:
      summary: Add a hub, or remove one
      x-role: admin
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, properties: {add: *hubMember, own_peer: {type: string, description: Where other hubs are to reach a lone one.}, remove: *string, force: {type: boolean}}}}}
      responses:
        "200": *roster
        default: *error
  /v1/backup:
    get:
      summary: A copy of the ledger, for `crest restore`
      x-role: admin
      responses:
        "200": {description: A tar archive whose members are named by their SHA-256. With `Crest-Fresh` true it has all that was confirmed before the request., content: {application/octet-stream: {}}}
        default: *error
    post:
      summary: The same, with those members left empty that an earlier backup has
      x-role: admin
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, properties: {has: {type: array, items: {type: string}}}}}}
      responses:
        "200": {description: The archive. `crest backup` fills it in., content: {application/octet-stream: {}}}
        default: *error

