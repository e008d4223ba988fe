openapi: 3.0.3
info:
  title: crest hub
  version: "1"
  description: |
    Rankings of crowd-reported events, and the decisions that commanders and admins make.
    `x-role` is the least role that may make a request: feed, exact-feed, viewer, observer, responder, commander or admin. A crew may use only `/v1/scenes`.
    A viewer's replies have positions rounded to 0.01 degrees, and numbers, handles and addresses taken out.
    A feed gets what a viewer would, and only a feed's token may be given as `?token=`. No other role is redacted.
    A token that is limited to districts gets lists of only their things, and a 403 for anything of another or of the whole region.
    A query parameter that is not listed is refused. The header `Crest-Role: viewer` gets a request no more than a viewer would. It is refused with any other value, and with a crew's token.
    In a drill, every reply has the header `Crest-Exercise`.
    Replies may gain fields. A list is never null.
security:
  - bearer: []
  - feed: []

paths:
