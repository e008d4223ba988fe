    Ranking:
      type: object
      required: [epoch, revision, ends_at, published_at, complete, producers, missing, events, changes]
      properties:
        epoch: *integer
        revision: *integer
        ends_at: &time {type: string, format: date-time}
        published_at: *time
        complete: {type: boolean, description: True only if missing is empty and nothing is in transit.}
        in_transit: {type: integer, description: "Carried reports that it may lack, or whose senders it may count twice, while the hub passes them to the cloudlet that will count them."}
        provisional: {type: boolean, description: "One node has worked it out by itself, and it is never complete."}
        producers:
          type: array
          description: The ranking counts exactly the reports with seq <= cut at each of these.
          items: {type: object, required: [id, cut], properties: {id: *string, cut: *integer}}
        missing: &missing {type: array, items: {$ref: "#/components/schemas/Missing"}}
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        changes: *changes
        totals:
          type: object
          description: >-
            By kind, the reports of trouble in the window, and how many of them ranked events count. Every ranking that this release
            publishes has it, but for a district's, and one that `k` alone cuts short.
          additionalProperties: {type: object, required: [reports, ranked], properties: {reports: *integer, ranked: *integer, closed: {type: integer, description: "Those that a resolve or mark-false closed, or that add nothing because their senders' own are closed."}}}
        last_known:
          type: array
          description: Up to 100 events that are out of the ranking because cloudlets are missing, each as it was last ranked, until those return or are retired, other events outrank them, or a commander closes them. They are in no score, and have no trend or photos.
          items: {$ref: "#/components/schemas/LastKnown"}
        moved:
          type: array
          description: How many reports this ranking counts for another event than the last ranking that counted them did.
          items: {type: object, required: [from, to, reports], properties: {from: *string, to: *string, reports: *integer}}
        moved_without: {type: array, description: "Counted cloudlets that were away, and could not say which of their reports moved. After losing its disk, a cloudlet remembers only the last few rankings.", items: *string}
        district: {type: string, description: "In a district's ranking, its ID."}
        reaching:
          type: array
          description: In a district's ranking, the ranked events of other districts that have ground in it.
          items: {type: object, required: [id, title, score], properties: {id: *string, title: *string, score: {type: integer}, district: *string}}
        unresolved:
          type: array
          description: Groups of reports as heavy as a ranked event that could not be told apart.
          items: {type: object, required: [guard, score], properties: {guard: *string, score: *integer, name: *string, location: &location {$ref: "#/components/schemas/Location"}}}
        query:
          type: object
          description: Set in a ranking on demand. An event there whose ID starts with `Q-` is known to no other ranking.
          required: [k]
          properties: {kind: *string, bbox: {type: array, minItems: 4, maxItems: 4, items: {type: number}}, k: *integer}
    Missing:
      type: object
      required: [id, reason, since]
      properties: {id: *string, reason: {type: string, enum: [unreachable, late, budget, clock, data-lost]}, since: *time}
    Location:
      type: object
      nullable: true
      required: [lat, lon]
      properties: {lat: &number {type: number}, lon: *number}
    Event:
      type: object
      required: [rank, id, score, reporters, disputed, cloudlets, trend, kind, title, location, extent_m, photos]
      properties: &event
        rank: *integer
        id: {type: string, example: E-142}
        score: *integer
        reporters: {type: integer, description: "Distinct (cloudlet, reporter) pairs in the window."}
        disputed: {type: integer, description: Reporters whose newest word denies the event or says that it is over.}
        cloudlets: *integer
        trend: {type: string, enum: [new, rising, steady, falling, unknown], description: "It takes a change of a tenth at the cloudlets that both epochs count. It is unknown after a merge or split, or if those hold under half of the score."}
        <<: &description
          kind: *string
          kinds: {type: array, description: "All its main kinds, kind first. Only events in rankings of the first release lack it.", items: *string}
          title: *string
          location: *location
          place: {type: string, description: The nearest place in the gazetteer.}
          extent_m: {type: integer, description: "The radius that holds the event, allowing for the error of a rough position."}
          district: {type: string, description: The ID of its home district.}
          area:
            type: array
            description: Circles that cover a wide event. A compact one has none.
            items: {type: object, required: [lat, lon, radius_m], properties: {lat: *number, lon: *number, radius_m: *integer}}
          densest:
            type: array
            description: Where the reports of an event over 10 km across are densest, the heaviest part first. percent is its estimated share of the pinned reports.
            items: {type: object, required: [lat, lon, radius_m, percent], properties: {lat: *number, lon: *number, radius_m: *integer, percent: *integer, place: *string}}
          first_seen: {type: string, format: date-time, description: "A hub always gives it. A cloudlet leaves it out for an event that the hubs founded."}
          names: &strings {type: array, items: *string}
        photos: &photos {type: array, items: {type: object, required: [url], properties: {url: *string}}}
    District:
      type: object
      required: [id, name, cloudlets, missing, events, reporters, last_known]
      properties:
        id: *string
        name: *string
        cloudlets: {type: integer, description: How many stand in it.}
        missing: {type: array, description: Those of them that the ranking lacks., items: *string}
        events: *integer
        reporters: {type: integer, description: The sum over its ranked events.}
        last_known: *integer
        kinds: {type: object, additionalProperties: *integer, description: The reporters of its ranked events by their kind.}
        open_calls: {type: integer, description: "Absent until the hub has counted them."}
        possible_pleas: {type: integer, description: Its doubtful and unread messages.}
        border: {type: array, description: Rough rings of latitude and longitude., items: {type: array, items: {type: array, items: {type: number}}}}
        top: {type: object, required: [id, title, score], properties: {id: *string, title: *string, score: *integer, district: *string}}
    LastKnown:
      type: object
      required: [rank, id, score, reporters, kind, title, location, epoch, ends_at, missing]
      properties:
        <<: *event
        epoch: {type: integer, description: The last that ranked it.}
        ends_at: *time
        missing: {type: array, description: The cloudlets that held its reports then and have been missing since., items: *string}
