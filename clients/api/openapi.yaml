openapi: 3.1.0
info:
  title: Tidemark
  version: 0.7.0
  description: |
    Every query node takes every call. Bodies are read as UTF-8 JSON whatever their Content-Type.
    Requests are strict: an unknown key is an error. Replies may gain keys in later releases. Each
    reply names its cluster in the header Tidemark-Cluster. A request that sends that header back
    gets 421 from a node of any other cluster, and has no effect there. The cells of one service
    accept each other's values. So does a cluster that a restore has put in another's place, unless
    it has a new identity. A copy never does.

    A body other than rows or a pipeline's change may take 1 MiB, nested 16 deep. A request's line
    may take 4 KiB, and it may have 256 headers, of 16 KiB together. Sending a request or reading a
    reply may take 60 s. While the node lacks room for bodies, it may take only 1 s and a second for
    each MiB.

    A node keeps 16,384 connections, and past that closes the one that has been idle longest. It
    holds at most 128 MiB of writes, 64 MiB of other requests, 64 MiB of large headers and 64 MiB of
    replies, and gives none of these more than an eighth of its heap.
servers:
  - url: http://127.0.0.1:7400
tags: [{name: Search}, {name: Changes}, {name: Collections}, {name: Drafts}, {name: Cluster}, {name: Node}]

paths:
  /v1/collections:
    get:
      operationId: collections
      tags: [Collections]
      summary: List the collections that the token covers
      security: [{token: [monitor]}, {token: [search]}, {token: [write]}, {token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/cursor'
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 20000, default: 20000}}
        - $ref: '#/components/parameters/allow_partial'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/CollectionList'}
        default: {$ref: '#/components/responses/Error'}

  /v1/usage:
    get:
      operationId: usage
      tags: [Collections]
      summary: List what each collection that the token covers has used
      security: [{token: [monitor]}, {token: [search]}, {token: [write]}, {token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/cursor'
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 20000, default: 1000}}
        - $ref: '#/components/parameters/allow_partial'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/UsageList'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}:
    parameters:
      - $ref: '#/components/parameters/collection'
    put:
      operationId: create
      tags: [Collections]
      summary: Create a collection
      description: >-
        Answers once the collection can be searched. Repeating it with the same shards and fields
        sets only the copies and any residency, and an opaque collection keeps its first settings.
        Another definition gets 409.
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/CreateRequest'}
      responses:
        '200': {$ref: '#/components/responses/CollectionStatus'}
        default: {$ref: '#/components/responses/Error'}
    get:
      operationId: status
      tags: [Collections]
      summary: Show current, next, and what they wait for
      security: [{token: [monitor]}, {token: [search]}, {token: [write]}, {token: [admin]}]
      responses:
        '200': {$ref: '#/components/responses/CollectionStatus'}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: drop
      tags: [Collections]
      summary: Drop a collection and all its rows
      description: >-
        Answers with its last status. The answer to a repeat has only the name, and zeros. A drop
        that was held up is refused after any later call that changed the collection or one of its
        drafts. To make sure of that, a drop may hold the collection's writes back for 2 s.
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/DropRequest'}
      responses:
        '200': {$ref: '#/components/responses/CollectionStatus'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/search:
    parameters:
      - $ref: '#/components/parameters/collection'
    post:
      operationId: search
      tags: [Search]
      summary: Search one whole version
      security: [{token: [search]}, {token: [write]}, {token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/want_entries'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/SearchRequest'}
      responses:
        '200':
          description: OK
          headers:
            Tidemark-Entries:
              description: The URLs of the nodes that admit these searches, separated by spaces.
              schema: {type: string}
          content:
            application/json:
              schema: {$ref: '#/components/schemas/SearchResponse'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/searches:
    parameters:
      - $ref: '#/components/parameters/collection'
    post:
      operationId: searches
      tags: [Search]
      summary: Run several searches at one version
      description: >-
        It answers all of the searches, or refuses them all.
      security: [{token: [search]}, {token: [write]}, {token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/want_entries'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/MultiSearchRequest'}
      responses:
        '200':
          description: OK
          headers:
            Tidemark-Entries:
              description: The URLs of the nodes that admit these searches, separated by spaces.
              schema: {type: string}
          content:
            application/json:
              schema: {$ref: '#/components/schemas/MultiSearchResponse'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/query:
    parameters:
      - $ref: '#/components/parameters/collection'
    post:
      operationId: query
      tags: [Search]
      summary: Ask an opaque collection's own engine
      security: [{token: [search]}, {token: [write]}, {token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/want_entries'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/EngineQuery'}
      responses:
        '200':
          description: OK
          headers:
            Tidemark-Entries:
              description: The URLs of the nodes that admit these searches, separated by spaces.
              schema: {type: string}
          content:
            application/json:
              schema: {$ref: '#/components/schemas/EngineAnswer'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/rows:
    parameters:
      - $ref: '#/components/parameters/collection'
    post:
      operationId: write
      tags: [Changes]
      summary: Save rows, patches and deletes as one atomic change
      description: |
        Answers once the change is saved. Lines take effect in order. A row replaces the whole
        earlier row, and one with `"_patch": true` changes only the fields that it names. A line
        with a `_revision` is ignored unless that is above the row's last, and one with `_if` unless
        the row passes those filters. A patch of no row is ignored too, unless it has `"_upsert":
        true`, which makes the row. If any line is bad, nothing is saved.

        An upsert makes a missing row whatever its `_if`. Patches may grow a row past the 1 MiB of
        one line. An `_if` has the limits of a search's filters, and needs a
        condition as a delete by filter does. A revision is a whole number from 0 up and never `null`,
        and an ignored line records none. A row keeps its revision for as
        long as it exists, and after a delete for at least a day of the cluster's running (1,440
        times `--epoch-ms`).
      security: [{token: [write]}, {token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/source'
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
        - $ref: '#/components/parameters/want_entries'
      requestBody:
        required: true
        description: JSON Lines, up to 32 MiB and 200,000 lines of up to 1 MiB each.
        content:
          application/x-ndjson:
            schema: {type: string}
            example: |
              {"id": "a", "title": "Oak table", "price": 12.5}
              {"id": "b", "_delete": true}
              {"id": "c", "_patch": true, "_revision": 17, "price": 9.5}
              {"id": "d", "_patch": true, "_upsert": true, "price": 4}
      responses:
        '200': {$ref: '#/components/responses/Saved'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/delete:
    parameters:
      - $ref: '#/components/parameters/collection'
    post:
      operationId: delete_rows
      tags: [Changes]
      summary: Delete the rows that pass some filters, as one atomic change
      description: >-
        Deletes the matching rows that were saved before the call and still match when it takes
        effect. It waits up to 30 s for earlier writes to be served. If a publish, rollback or drop
        overtakes it, it deletes nothing and answers `backlog`. If over 200,000 rows match, or their
        ids with the filter's JSON for each take over 32 MiB, it deletes nothing and answers 413.
        It answers 400 for a `null` condition, an empty `all` or `any`, and a filter that every row
        passes because of the `not` of an empty list or range.
      security: [{token: [write]}, {token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/source'
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
        - $ref: '#/components/parameters/want_entries'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [filter]
              properties:
                filter: {type: array, minItems: 1, maxItems: 64, items: {$ref: '#/components/schemas/Filter'}}
            example: {filter: [{field: price, lt: 1}]}
      responses:
        '200': {$ref: '#/components/responses/Saved'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/fence:
    parameters:
      - $ref: '#/components/parameters/collection'
    post:
      operationId: fence
      tags: [Changes]
      summary: Stop the attempts of calls that you have given up
      description: >-
        Once it is answered, no attempt that bore one of these idempotency keys and a write token
        can take effect, unless it has already. It covers the collection's drafts, and needs no
        collection of that name to exist. A key can be sent again, with a fresh token. Without a
        token, a write, publish or rollback with that key gets 409 for at least ten minutes. A node
        also fences a request whose connection closes before the reply. Its later changes of that
        collection and its drafts wait for that fence, and are refused while the coordinators do not
        take it.
      security: [{token: [write]}, {token: [admin]}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [keys]
              properties:
                keys: {type: array, maxItems: 1000, items: {type: string, minLength: 1, maxLength: 128}}
            example: {keys: [order-1042]}
      responses:
        '200':
          description: They are fenced.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/changes:
    parameters:
      - $ref: '#/components/parameters/collection'
    post:
      operationId: submit
      tags: [Changes]
      summary: Save a change that your own pipeline built
      description: |
        Its objects must already be in the store. They are verified before the change is saved. In
        an opaque collection, a compaction's inputs must be neighbours in their shard's order. They
        may be segments of one seal that is not yet served, which withdraws or replaces them. The
        outputs are then served with that seal, in its place in the order. Segments that a
        compaction only removes need not be neighbours.

        The body may take 32 MiB, with 1,048,576 keys, values and brackets. For ten minutes, a
        repeat with the same Idempotency-Key, or again with none, returns the same number.
      security: [{token: [write]}, {token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
        - $ref: '#/components/parameters/source'
        - $ref: '#/components/parameters/want_entries'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/ChangeRequest'}
      responses:
        '200': {$ref: '#/components/responses/Saved'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/changes/{change}:
    parameters:
      - $ref: '#/components/parameters/collection'
      - {name: change, in: path, required: true, schema: {$ref: '#/components/schemas/Count'}}
    get:
      operationId: trace
      tags: [Changes]
      summary: Show where a recent or slow write spent its time
      security: [{token: [monitor]}, {token: [search]}, {token: [write]}, {token: [admin]}]
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/ChangeTrace'}
        default: {$ref: '#/components/responses/Error'}

  /v1/changes/slow:
    get:
      operationId: slow_changes
      tags: [Cluster]
      summary: List the slowest writes of the last hour
      security: [{token: [monitor]}, {token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/allow_partial'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/SlowChanges'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/build-rules:
    parameters:
      - $ref: '#/components/parameters/collection'
    get:
      operationId: build_rules
      tags: [Changes]
      summary: Show what a pipeline needs to build segments
      security: [{token: [write]}, {token: [admin]}]
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/BuildRules'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/compact:
    parameters:
      - $ref: '#/components/parameters/collection'
    post:
      operationId: compact
      tags: [Collections]
      summary: Start rewriting every shard
      description: >-
        It is done when the state is `settled`, or `asleep` with no `waits`.
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Empty'}
      responses:
        '202': {$ref: '#/components/responses/CollectionStatus'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/indexes/{field}:
    parameters:
      - $ref: '#/components/parameters/collection'
      - $ref: '#/components/parameters/field'
    put:
      operationId: set_index
      tags: [Collections]
      summary: Start rolling new index settings through the live segments
      description: >-
        It is done when the state is `settled`, or `asleep` with no `waits`. An index keeps the
        revision of the analyzer that built it, and matching sizes and accented stems needs revision
        2. To bring an older field up to date, set its analyzer again.
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/IndexRequest'}
      responses:
        '202': {$ref: '#/components/responses/CollectionStatus'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/fields/{field}:
    parameters:
      - $ref: '#/components/parameters/collection'
      - $ref: '#/components/parameters/field'
    put:
      operationId: add_field
      tags: [Collections]
      summary: Add a field, which older rows lack
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Field'}
            example: {type: keyword}
      responses:
        '200': {$ref: '#/components/responses/CollectionStatus'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/copies:
    parameters:
      - $ref: '#/components/parameters/collection'
    put:
      operationId: set_copies
      tags: [Collections]
      summary: Change how many copies each shard has
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/CopiesRequest'}
      responses:
        '202': {$ref: '#/components/responses/CollectionStatus'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/quota:
    parameters:
      - $ref: '#/components/parameters/collection'
    put:
      operationId: set_quota
      tags: [Collections]
      summary: Bound the size of one copy
      description: >-
        A write, publish or rollback that would pass the bound gets 429 `over_quota`. Deletes still
        work, unless one has a revision and finds no row, and writes go on once they have made room.
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/QuotaRequest'}
      responses:
        '200': {$ref: '#/components/responses/CollectionStatus'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/residency:
    parameters:
      - $ref: '#/components/parameters/collection'
    put:
      operationId: set_residency
      tags: [Collections]
      summary: Let a collection sleep, or keep it in memory
      description: >-
        A change to `memory` gets 503 `no_room` if the collection does not fit beside the others
        that stay in memory.
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/ResidencyRequest'}
      responses:
        '202': {$ref: '#/components/responses/CollectionStatus'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/synonyms:
    parameters:
      - $ref: '#/components/parameters/collection'
    get:
      operationId: synonyms
      tags: [Collections]
      summary: The synonyms that were last set
      security: [{token: [monitor]}, {token: [search]}, {token: [write]}, {token: [admin]}]
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/SynonymsRequest'}
        default: {$ref: '#/components/responses/Error'}
    put:
      operationId: set_synonyms
      tags: [Collections]
      summary: Replace all synonyms, from a version that soon follows
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/SynonymsRequest'}
      responses:
        '202': {$ref: '#/components/responses/CollectionStatus'}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: add_synonyms
      tags: [Collections]
      summary: Add the groups that the collection lacks, and keep all others
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/SynonymsRequest'}
      responses:
        '202': {$ref: '#/components/responses/CollectionStatus'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/versions/{version}:
    parameters:
      - $ref: '#/components/parameters/collection'
      - $ref: '#/components/parameters/version'
    get:
      operationId: version
      tags: [Collections]
      summary: List a retained version's segments and indexes, by shard
      security: [{token: [monitor]}, {token: [search]}, {token: [write]}, {token: [admin]}]
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/VersionListing'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/versions/{version}/pieces:
    parameters:
      - $ref: '#/components/parameters/collection'
      - $ref: '#/components/parameters/version'
    get:
      operationId: pieces
      tags: [Changes]
      summary: Show where a retained version's objects are, for a pipeline to compact or swap
      description: >-
        It waits up to 2.5 s for the tail to be flushed, and otherwise gets a retryable error. The
        listing of a current version that had a tail names the version that the flush gave.
      security: [{token: [write]}, {token: [admin]}]
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Version'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/drafts:
    parameters:
      - $ref: '#/components/parameters/collection'
    get:
      operationId: drafts
      tags: [Drafts]
      summary: List a collection's drafts
      security: [{token: [monitor]}, {token: [search]}, {token: [write]}, {token: [admin]}]
      responses:
        '200': {$ref: '#/components/responses/DraftList'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/drafts/{draft}:
    parameters:
      - $ref: '#/components/parameters/collection'
      - $ref: '#/components/parameters/draft'
    put:
      operationId: create_draft
      tags: [Drafts]
      summary: Make a draft
      description: >-
        The collection's searches never see it. Other shards, fields or indexes need an admin
        token. It answers once the draft is served, or after 2.5 seconds. If the draft exists, and
        was made otherwise or it or the collection has been written since, it answers 409.
      security: [{token: [write]}, {token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/DraftRequest'}
      responses:
        '200': {$ref: '#/components/responses/CollectionStatus'}
        default: {$ref: '#/components/responses/Error'}
    get:
      operationId: draft_status
      tags: [Drafts]
      summary: Show a draft's status
      security: [{token: [monitor]}, {token: [search]}, {token: [write]}, {token: [admin]}]
      responses:
        '200': {$ref: '#/components/responses/CollectionStatus'}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: discard_draft
      tags: [Drafts]
      summary: Discard a draft
      description: One with other shards, fields or indexes needs an admin token.
      security: [{token: [write]}, {token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
      responses:
        '200': {$ref: '#/components/responses/CollectionStatus'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/drafts/{draft}/publish:
    parameters:
      - $ref: '#/components/parameters/collection'
      - $ref: '#/components/parameters/draft'
    post:
      operationId: publish
      tags: [Drafts]
      summary: Make a draft the collection's next version
      description: |
        Replaces all rows and the definition, and leaves a checkpoint of them for a day. What the
        collection acknowledged after the draft began is carried over. It answers 409 if that cannot
        be done or a condition fails, and `no_room` if the nodes cannot load it. A draft with other
        shards, fields or indexes needs an admin token.

        The collection's later rows, patches and deletes apply without their `_if`, unless the
        collection ignored them or the draft has a later revision. Its deletes by filter run again
        on the draft's rows, but a draft from `current` with no writes of its own deletes just the
        rows that the collection did.

        Before those, a draft that began empty takes the revisions that the collection had then, of
        rows and of deleted rows. Its row without a revision takes the collection's. Its row or delete
        with a lower one gives way to the collection's row or delete. With the same or a higher one
        it stays. A row that it lacks is deleted, and keeps its revision as any deleted row does.

        It gets 409 if, since the draft began, the collection had any of these:

        - Another publish, or a rollback. The draft then stops following.
        - A value that does not suit the draft's fields.
        - A new field or new index settings, if the draft defined that field otherwise or was still
          being loaded.
        - A delete by filter that has to run again, on a field that the draft lacks or has with
          another type. Between `long` and `double` it does run, if its numbers are under 2^53.
        - A row at or below the revision that a delete left, once that revision may have expired,
          since the draft cannot tell whether the row was ignored. That takes a day from the id's
          last write with a revision, and as a rule half a day from the draft's beginning.

        A refused publish leaves the draft with its own fields and index settings, unless it
        follows. A write that has waited 2.5 s for a publish to be served gets 429, and so may a
        write to the draft that is being published.
      security: [{token: [write]}, {token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/PublishRequest'}
      responses:
        '200':
          description: The publish is saved
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Published'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/drafts/{draft}/search:
    parameters:
      - $ref: '#/components/parameters/collection'
      - $ref: '#/components/parameters/draft'
    post:
      operationId: draft_search
      tags: [Drafts]
      summary: Search one whole version, in a draft
      description: >-
        While a large draft from `current` is being filled, the search waits or gets `behind`.
      security: [{token: [search]}, {token: [write]}, {token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/want_entries'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/SearchRequest'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/SearchResponse'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/drafts/{draft}/searches:
    parameters:
      - $ref: '#/components/parameters/collection'
      - $ref: '#/components/parameters/draft'
    post:
      operationId: draft_searches
      tags: [Drafts]
      summary: Run several searches at one version, in a draft
      security: [{token: [search]}, {token: [write]}, {token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/want_entries'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/MultiSearchRequest'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/MultiSearchResponse'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/drafts/{draft}/query:
    parameters:
      - $ref: '#/components/parameters/collection'
      - $ref: '#/components/parameters/draft'
    post:
      operationId: draft_query
      tags: [Drafts]
      summary: Ask an opaque collection's own engine, in a draft
      security: [{token: [search]}, {token: [write]}, {token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/want_entries'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/EngineQuery'}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/EngineAnswer'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/drafts/{draft}/rows:
    parameters:
      - $ref: '#/components/parameters/collection'
      - $ref: '#/components/parameters/draft'
    post:
      operationId: draft_write
      tags: [Drafts]
      summary: Save rows, patches and deletes as one atomic change, in a draft
      description: >-
        An `_if` judges the draft's own rows, whatever its searches show. Only a draft from
        `current` that follows takes its own writes and the collection's in order of arrival.
      security: [{token: [write]}, {token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/source'
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
        - $ref: '#/components/parameters/want_entries'
      requestBody:
        required: true
        description: JSON Lines, up to 32 MiB and 200,000 lines of up to 1 MiB each.
        content:
          application/x-ndjson:
            schema: {type: string}
      responses:
        '200': {$ref: '#/components/responses/Saved'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/drafts/{draft}/delete:
    parameters:
      - $ref: '#/components/parameters/collection'
      - $ref: '#/components/parameters/draft'
    post:
      operationId: draft_delete_rows
      tags: [Drafts]
      summary: Delete the rows that pass some filters, as one atomic change, in a draft
      description: >-
        The filter judges the same rows as an `_if` in this draft. It gets 409 while the draft is
        `blocked` by a write of the collection that it cannot take.
      security: [{token: [write]}, {token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/source'
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
        - $ref: '#/components/parameters/want_entries'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [filter]
              properties:
                filter: {type: array, minItems: 1, maxItems: 64, items: {$ref: '#/components/schemas/Filter'}}
            example: {filter: [{field: price, lt: 1}]}
      responses:
        '200': {$ref: '#/components/responses/Saved'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/drafts/{draft}/changes:
    parameters:
      - $ref: '#/components/parameters/collection'
      - $ref: '#/components/parameters/draft'
    post:
      operationId: draft_submit
      tags: [Drafts]
      summary: Save a change that your own pipeline built, in a draft
      description: >-
        In an opaque draft, unless it is from `current` and follows, the draft's seals go beneath
        those of the collection that it shows, which gives its segments new ids. A compaction or
        swap in the draft makes those seals its own instead, and so does a change that names one of
        them or their segments.
      security: [{token: [write]}, {token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
        - $ref: '#/components/parameters/source'
        - $ref: '#/components/parameters/want_entries'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/ChangeRequest'}
      responses:
        '200': {$ref: '#/components/responses/Saved'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/drafts/{draft}/fields/{field}:
    parameters:
      - $ref: '#/components/parameters/collection'
      - $ref: '#/components/parameters/draft'
      - $ref: '#/components/parameters/field'
    put:
      operationId: draft_add_field
      tags: [Drafts]
      summary: Add a field to a draft that began empty and does not follow
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Field'}
            example: {type: keyword}
      responses:
        '200': {$ref: '#/components/responses/CollectionStatus'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/drafts/{draft}/build-rules:
    parameters:
      - $ref: '#/components/parameters/collection'
      - $ref: '#/components/parameters/draft'
    get:
      operationId: draft_build_rules
      tags: [Drafts]
      summary: Show what a pipeline needs to build segments, in a draft
      security: [{token: [write]}, {token: [admin]}]
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/BuildRules'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/drafts/{draft}/versions/{version}/pieces:
    parameters:
      - $ref: '#/components/parameters/collection'
      - $ref: '#/components/parameters/draft'
      - $ref: '#/components/parameters/version'
    get:
      operationId: draft_pieces
      tags: [Drafts]
      summary: Show where a retained version's objects are, for a pipeline to compact or swap, in a draft
      security: [{token: [write]}, {token: [admin]}]
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Version'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/checkpoints:
    parameters:
      - $ref: '#/components/parameters/collection'
    get:
      operationId: checkpoints
      tags: [Drafts]
      summary: List a collection's checkpoints
      security: [{token: [monitor]}, {token: [search]}, {token: [write]}, {token: [admin]}]
      responses:
        '200': {$ref: '#/components/responses/CheckpointList'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/checkpoints/{checkpoint}:
    parameters:
      - $ref: '#/components/parameters/collection'
      - {name: checkpoint, in: path, required: true, schema: {type: string}, example: monday}
    put:
      operationId: set_checkpoint
      tags: [Drafts]
      summary: Keep the saved rows in the store, in place of any checkpoint of this name
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
      responses:
        '200': {$ref: '#/components/responses/CheckpointList'}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: delete_checkpoint
      tags: [Drafts]
      summary: Delete a checkpoint
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
      responses:
        '200': {$ref: '#/components/responses/CheckpointList'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/rollback:
    parameters:
      - $ref: '#/components/parameters/collection'
    post:
      operationId: rollback
      tags: [Drafts]
      summary: Serve a checkpoint's rows again, as a new version
      description: >-
        It gets 409 if the store has lost the checkpoint's rows. It also gets 409 if the checkpoint
        that it would leave is past the limits on checkpoints, unless the collection has none but
        the one that it rolls back to.
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/RollbackRequest'}
      responses:
        '200': {$ref: '#/components/responses/Saved'}
        default: {$ref: '#/components/responses/Error'}

  /v1/cluster:
    get:
      operationId: cluster
      tags: [Cluster]
      summary: Show the control plane
      security: [{token: [monitor]}, {token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/allow_partial'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/ClusterStatus'}
        default: {$ref: '#/components/responses/Error'}

  /v1/nodes:
    get:
      operationId: nodes
      tags: [Cluster]
      summary: List the query nodes and their memory
      security: [{token: [monitor]}, {token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/allow_partial'
      responses:
        '200': {$ref: '#/components/responses/NodeList'}
        default: {$ref: '#/components/responses/Error'}

  /v1/nodes/{nodes}/stoppable:
    get:
      operationId: stoppable
      tags: [Cluster]
      summary: List those of some nodes that are safe to stop together
      description: >-
        Each is taken in turn, if it is safe to stop along with those taken so far. An unknown id is
        left out. Nothing is reserved, so only one caller at a time should act on the answer.
      security: [{token: [monitor]}, {token: [admin]}]
      parameters:
        - name: nodes
          in: path
          required: true
          description: Their ids, separated by commas.
          schema: {type: string}
          example: n1,n4
        - $ref: '#/components/parameters/allow_partial'
      responses:
        '200': {$ref: '#/components/responses/NodeList'}
        default: {$ref: '#/components/responses/Error'}

  /v1/nodes/{node}:
    parameters:
      - $ref: '#/components/parameters/node'
    delete:
      operationId: forget
      tags: [Cluster]
      summary: Forget a node that is down and holds no copies
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
      responses:
        '200': {$ref: '#/components/responses/NodeList'}
        default: {$ref: '#/components/responses/Error'}

  /v1/nodes/{node}/drain:
    parameters:
      - $ref: '#/components/parameters/node'
    put:
      operationId: drain
      tags: [Cluster]
      summary: Start moving every copy off a node
      description: >-
        The node may be stopped once `safe_to_stop` is true.
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
      responses:
        '200': {$ref: '#/components/responses/NodeList'}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: undrain
      tags: [Cluster]
      summary: Let a node take copies again
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
      responses:
        '200': {$ref: '#/components/responses/NodeList'}
        default: {$ref: '#/components/responses/Error'}

  /v1/collections/{collection}/cells/{cell}:
    parameters:
      - $ref: '#/components/parameters/collection'
      - $ref: '#/components/parameters/cell'
    delete:
      operationId: drop_in_cell
      tags: [Cluster]
      summary: Drop one of two collections that two cells have under one name
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/DropRequest'}
      responses:
        '200': {$ref: '#/components/responses/CollectionStatus'}
        default: {$ref: '#/components/responses/Error'}

  /v1/upgrade:
    get:
      operationId: upgrade_status
      tags: [Cluster]
      summary: Show the feature level, and which levels each process supports
      security: [{token: [monitor]}, {token: [admin]}]
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/UpgradeStatus'}
        default: {$ref: '#/components/responses/Error'}

  /v1/upgrade/finalize:
    post:
      operationId: finalize_upgrade
      tags: [Cluster]
      summary: Raise the feature level to the newest, after which the old release cannot come back
      description: >-
        Gets 409 while `waiting_for` names a process. It changes nothing if the level is the newest
        already, so it may be repeated.
      security: [{token: [admin]}]
      requestBody:
        content:
          application/json:
            schema: {type: object, additionalProperties: false}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/UpgradeStatus'}
        default: {$ref: '#/components/responses/Error'}

  /v1/cells/{cell}/absence:
    parameters:
      - $ref: '#/components/parameters/cell'
    get:
      operationId: cell_absence
      tags: [Cluster]
      summary: Say which cluster forgetting a cell would write off, or 409 while the cell is up
      security: [{token: [admin]}]
      responses:
        '200':
          description: The cell is silent
          content:
            application/json:
              schema: {$ref: '#/components/schemas/CellAbsence'}
        default: {$ref: '#/components/responses/Error'}

  /v1/cells/{cell}:
    parameters:
      - $ref: '#/components/parameters/cell'
    delete:
      operationId: forget_cell
      tags: [Cluster]
      summary: Forget a cell that is stopped for good, and free its names
      security: [{token: [admin]}]
      parameters:
        - $ref: '#/components/parameters/idempotency_key'
        - $ref: '#/components/parameters/write_token'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/ForgetCellRequest'}
      responses:
        '200':
          description: The cells that are left
          content:
            application/json:
              schema: {$ref: '#/components/schemas/CellList'}
        default: {$ref: '#/components/responses/Error'}

  /metrics:
    get:
      operationId: metrics
      tags: [Node]
      summary: Prometheus metrics of this node and the cluster
      security: [{token: [monitor]}, {token: [admin]}]
      responses:
        '200':
          description: OK
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: '#/components/responses/Error'}

  /metrics/collections:
    get:
      operationId: collection_metrics
      tags: [Node]
      summary: Prometheus metrics for each collection, of at most 100
      security: [{token: [monitor]}, {token: [admin]}]
      responses:
        '200':
          description: OK
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: '#/components/responses/Error'}

  /healthz:
    get:
      operationId: health
      tags: [Node]
      summary: Whether the process is alive
      security: []
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Probe'}
        default: {$ref: '#/components/responses/Error'}

  /readyz:
    get:
      operationId: ready
      tags: [Node]
      summary: Whether this node should be sent searches
      description: >-
        If not, it answers 503 with the reason.
      security: []
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Probe'}
        default: {$ref: '#/components/responses/Error'}

  /openapi.yaml:
    get:
      operationId: openapi
      tags: [Node]
      summary: This file
      security: []
      responses:
        '200':
          description: OK
          content:
            application/yaml:
              schema: {type: string}
        default: {$ref: '#/components/responses/Error'}

  /:
    get:
      operationId: console
      tags: [Node]
      summary: The console
      security: []
      responses:
        '200':
          description: OK
          content:
            text/html:
              schema: {type: string}
        default: {$ref: '#/components/responses/Error'}

  /console/{file}:
    parameters:
      - $ref: '#/components/parameters/file'
    get:
      operationId: console_file
      tags: [Node]
      summary: One of the console's scripts, styles and icons
      security: []
      responses:
        '200':
          description: OK
          content:
            '*/*':
              schema: {type: string}
        default: {$ref: '#/components/responses/Error'}

components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: >-
        Needed only if the node was started with tokens. Each call lists the roles that may make
        it. Calls about the cluster also need a token for all collections.

  parameters:
    draft: {name: draft, in: path, required: true, schema: {type: string}, example: nightly}
    collection: {name: collection, in: path, required: true, schema: {$ref: '#/components/schemas/CollectionName'}}
    field: {name: field, in: path, required: true, schema: {type: string}}
    prefix: {name: prefix, in: query, description: Only names that begin so., schema: {type: string}}
    cursor: {name: cursor, in: query, description: That of the page before., schema: {type: string}}
    version:
      name: version
      in: path
      required: true
      description: >-
        `saved` is current with the saved changes that are not yet served, under the number 0.
      schema: {oneOf: [{$ref: '#/components/schemas/Count'}, {const: current}, {const: saved}]}
    node: {name: node, in: path, required: true, schema: {type: string}}
    file: {name: file, in: path, required: true, schema: {type: string}}
    cell: {name: cell, in: path, required: true, schema: {$ref: '#/components/schemas/CellName'}}
    want_entries:
      name: Tidemark-Want-Entries
      in: header
      description: With any value, asks for the Tidemark-Entries header.
      schema: {type: string}
    allow_partial:
      name: Tidemark-Allow-Partial
      in: header
      description: >-
        With any value, a cell that does not answer is listed in `unreachable`. Without it, the
        call gets 503.
      schema: {type: string}
    idempotency_key:
      name: Idempotency-Key
      in: header
      description: |
        Makes a retry that arrives within 10 minutes the same change. After 21 minutes a key is new
        again. Each collection has its own keys. On a call other than a write, publish or rollback,
        a key counts only along with a write token.

        Once a key has taken effect, a call that carries it is treated as follows:

        - On the same path with the same body, it is answered as a repeat.
        - On the same path with another body, it gets 409, and the first call stands.
        - On another path, it gets 409 or is carried out, and is never ignored.
        - After the collection was dropped and created again, a write, publish or rollback is new,
          and any other call gets 409.
        - The publish or drop of a draft whose name is in use again gets 409.

        In the last two cases a write token from before can show that the call is a retry, which
        then never takes effect again.

        Remembering keys limits the rate of writes, unless they have the form
        tidemark-seq:WRITER:NUMBER:FIRST_OPEN:UNIQUE. The clients send such keys unless you give
        your own, and a node makes one for a write without a key. WRITER is a random name of the
        sending process, NUMBER rises with each call, and UNIQUE is random for each call. FIRST_OPEN
        is the lowest number that the writer may still send, as of the call's start. Once the write
        is saved, attempts with numbers below that can get 410 `forgotten`.
      schema: {type: string, minLength: 1, maxLength: 128, pattern: '^[ -~]+$'}
    source:
      name: Tidemark-Source
      in: header
      description: >-
        Saves a stream's position with the change. A write at or below the saved position is
        answered as a duplicate, and is not saved. With `after`, it gets 409 unless that is the saved one.
        Then may come `history`, with which it gets 409 unless that is the id of `source_history`,
        and `mark`, which is any 32-bit number to be kept with the position.
      schema: {type: string}
      example: feed-3=1042; after=1041
    write_token:
      name: Tidemark-Write-Token
      in: header
      description: |
        Keeps an attempt that is held up from undoing later calls, by naming a moment before the
        call began. Send all attempts of a call with one Idempotency-Key and one token. Start with
        `none`, or for a write with the token from the reply to an earlier write to that collection.
        A 412 brings the token to send the call again with. Ignore later refusals of attempts that
        carried the old one. A token expires after ten minutes, or when the call's key turns out to
        have taken effect in a collection that was dropped since.

        Without a token, a node still refuses a held-up create, setting or drain that would undo a
        later one. Where it cannot tell whether a call is late, it may answer `unavailable`:

        - for 10 s after a restore, after ten minutes paused or cut off, or on first reaching
          another cell;
        - for one call after a shorter pause;
        - once, if another node refused the call's key for good in the last 2 s.
      schema: {type: string}

  responses:
    DraftList:
      description: OK
      content:
        application/json:
          schema: {$ref: '#/components/schemas/DraftList'}
    CheckpointList:
      description: OK
      content:
        application/json:
          schema: {$ref: '#/components/schemas/CheckpointList'}
    CollectionStatus:
      description: The collection's status
      content: {application/json: {schema: {$ref: '#/components/schemas/CollectionStatus'}}}
    NodeList:
      description: The query nodes
      content: {application/json: {schema: {$ref: '#/components/schemas/NodeList'}}}
    Saved:
      description: The change is saved
      headers:
        Tidemark-Entries:
          description: Where there are cells, the URLs of the collection's entries, separated by spaces.
          schema: {type: string}
        Tidemark-Write-Token:
          description: If the call had a write token, one for the next write to this collection.
          schema: {type: string}
      content: {application/json: {schema: {$ref: '#/components/schemas/Saved'}}}
    Error:
      description: A refusal. Retryable ones are 429 or 503.
      headers:
        Retry-After:
          description: Seconds to wait, on every retryable refusal.
          schema: {type: integer}
      content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}

  schemas:
    # Searching

    SearchRequest:
      type: object
      additionalProperties: false
      properties:
        text:
          description: |
            Words that must all occur, each in any text field. It is split at white space, and
            quotes, `-` and `*` mean nothing special. A word that gives no term, such as `&`, is
            passed over, and if all are like that nothing matches. A stop word of an `english` field
            is passed over too, unless a row has all the other words in fields that keep stop words.

            Without `weights`, the score is a sum over the distinct terms and the fields that have
            them. Each adds 2.2 × count / (count + 1.2 × (0.25 + 0.75 × length / 10)), rounded to a
            thousandth and at least 0.001, where count is how often the field has the term, and
            length is its number of words.
          type: string
          maxLength: 1024
        query:
          description: |
            What a shopper typed, up to 64 words. The last may be unfinished, words may have typos,
            and words are given up when no row has them all. Not with text.

            A typo adds, drops, changes or swaps a letter. A word of 4 characters may have one, and
            a word of 8 may have two, neither of them in the first letter. Numbers, sizes and codes
            with under three letters have none. The other forms of a word are English, unless its
            field's analyzer has a language. Stop words are treated as in `text`.

            The matches are the rows of the first tier in which any row passes the filters. In the
            first, a row has every word, or every model number, or four words, of which at most one
            is an English stop word. A model number is a word that starts with a letter and has
            three digits or more. A word without digits may be split in two, or have one typo after
            its first letter. The second tier is the same with all typos. The third has half of the
            words and the fourth any, both without typos in a first letter. `ids` never loosens a
            query.

            Under a sort that starts with a field, a query without a vector gives its closer matches
            first: those with every word, then with typos, and then likewise those that lack words.

            Until the cluster is at feature level 3, a query matches and scores as in release 0.6.0.
          type: string
          maxLength: 1024
        weights:
          description: >-
            The text and keyword fields to search, and what each counts for. By default all text.
            A field with a weight of 0 is not searched. The search gets 400 if the searched keywords
            have over 32 MiB of different values in one node's live rows.
          type: object
          additionalProperties: {type: number, minimum: 0, maximum: 1000}
        boost:
          description: One boost, or several whose factors multiply.
          oneOf:
            - {$ref: '#/components/schemas/Boost'}
            - {type: array, maxItems: 32, items: {$ref: '#/components/schemas/Boost'}}
        scope:
          description: >-
            More filters, for what a shopper cannot change. They narrow the matches as `filter` does.
            Scores still use the word counts of the whole collection.
          type: array
          maxItems: 64
          items: {$ref: '#/components/schemas/Filter'}
        phrases:
          description: |
            The words of each must occur together and in order. They have 4,096 characters in all at
            most.

            A phrase must be within one value of a searched field. Its words are compared through
            the field's analyzer, without typos or synonyms. Stop words count, and punctuation
            between words does not. A blank phrase is passed over. The same rules hold for
            `without`.
          type: array
          maxItems: 256
          items: {type: string, maxLength: 1024}
        without:
          description: Words, or phrases, that must not occur. They have 4,096 characters in all at most.
          type: array
          maxItems: 256
          items: {type: string, maxLength: 1024}
        promote:
          description: >-
            These rows come first, in this order, with a score of 0. They need not match `query`,
            `text` or `vector`, but must pass `scope`, `filter`, `phrases`, `without` and `ids`.
            Each counts once in `total`, facets and stats, and stands for its group. The other
            matches and their order stay as they were. So choosing a facet's value that only
            promoted rows have can loosen a query, and give more rows than its count.
          type: array
          maxItems: 1000
          items: {type: string, minLength: 1}
        stats:
          description: The numbers and dates whose range among the matches is wanted.
          type: array
          maxItems: 16
          items: {type: string}
        group_by:
          description: >-
            Only the best hit for each value of this keyword. Not with cursor or pin. A row without
            the field is a group by itself, and of several values the lowest counts.
          type: string
        offset:
          description: >-
            How many hits to skip. They count towards a page's 8 MiB of rows. Not with cursor.
            With `group_by` or `vector`, they also count towards its 8 MiB of sort values.
          type: integer
          minimum: 0
          maximum: 10000
        select: {description: The fields to return. By default all., type: array, items: {type: string}}
        highlight:
          description: The fields to mark the words in, or true for all that are searched.
          oneOf: [{type: boolean}, {type: array, items: {type: string}}]
        filter: {type: array, maxItems: 64, items: {$ref: '#/components/schemas/Filter'}}
        sort:
          description: Without it, hits come by falling score. Ties break by id.
          type: array
          maxItems: 4
          items: {$ref: '#/components/schemas/Sort'}
        facets:
          description: >-
            A field's name stands for a facet of all its values. Rows without the field are not
            counted. The search gets `too_large` if all its facets together have over 250,000
            distinct values, 8 MiB of them, or a million pairs of a value and a group.
          type: array
          maxItems: 16
          items: {oneOf: [{type: string}, {$ref: '#/components/schemas/Facet'}]}
        facet_size:
          description: How many of each facet's most frequent values to return.
          type: integer
          minimum: 1
          maximum: 10000
          default: 1000
        limit:
          description: How many hits to return. By default 10, or as many as there are `ids`.
          type: integer
          minimum: 0
          maximum: 1000
        ids:
          description: Only these rows can match.
          type: array
          maxItems: 1000
          items: {type: string, minLength: 1}
        vector: {$ref: '#/components/schemas/VectorQuery'}
        min_version:
          description: >-
            The newest version that the caller has seen. Without it the entry confirms current with
            the coordinators.
          type: integer
          format: int64
          minimum: 0
        min_change:
          description: Waits until the answer includes this change.
          type: integer
          format: int64
          minimum: 0
        timeout_ms:
          type: integer
          minimum: 1
          default: 5000
          description: Includes the wait for `min_change`. More than 120,000 counts as that, and the search itself gets at most 10,000.
        cursor:
          description: >-
            From the previous page of the same search, after whose last hit it continues. It needs
            the same sort. Unless it is pinned, it expires only if a publish or rollback changes the
            type of a sort field.
          type: string
        pin:
          description: >-
            Read every page at the first page's version. Send it with every page. A pin ends 1 s
            after its last page, after 60 s unused, after an hour, when its node stops or its
            collection is dropped, or when every copy of a shard has lost the version. The last page
            can be fetched again for 60 s, as long as it is among the newest 16 MiB of such pages on
            its node.
          type: boolean
        explain: {description: List the segments and indexes that each shard read., type: boolean}

    MultiSearchRequest:
      type: object
      additionalProperties: false
      required: [searches]
      properties:
        searches: {description: None may pin., type: array, minItems: 1, maxItems: 16, items: {$ref: '#/components/schemas/SearchRequest'}}
        min_version: {description: As in a search., type: integer, format: int64, minimum: 0}
        min_change: {description: As in a search., type: integer, format: int64, minimum: 0}
        timeout_ms: {description: For them all., type: integer, minimum: 1, default: 5000}

    EngineQuery:
      type: object
      additionalProperties: false
      required: [query]
      properties:
        query: {description: Any JSON that only the collection's engine reads.}
        min_version: {description: As in a search., type: integer, format: int64, minimum: 0}
        min_change: {description: As in a search., type: integer, format: int64, minimum: 0}
        timeout_ms: {description: As in a search., type: integer, minimum: 1, default: 5000}
        pin: {description: 'Keep this version for a further query. The answer then has a `cursor`.', type: boolean}
        cursor: {description: 'Read the version of the answer that gave it. Without `pin`, that version is let go afterwards.', type: string}

    EngineAnswer:
      type: object
      required: [version, through, result]
      properties:
        version: {$ref: '#/components/schemas/Count'}
        through: {$ref: '#/components/schemas/Count'}
        result: {description: What the engine's merge gave.}
        cursor: {description: 'Names this version, if the query pinned it.', type: string}

    Boost:
      description: >-
        Multiplies relevance, by either a field or a filter. Each tenfold rise of the field adds a
        quarter of the weight, and passing the filter adds all of it. A negative weight buries. A
        missing value counts as 0, and of several values the highest counts. In a search without
        words, the boosts alone give the order.
      type: object
      additionalProperties: false
      properties:
        field: {type: string}
        filter: {type: array, maxItems: 64, items: {$ref: '#/components/schemas/Filter'}}
        weight: {type: number, minimum: -1000, maximum: 1000, default: 1}

    Facet:
      type: object
      additionalProperties: false
      required: [field]
      properties:
        field: {type: string}
        ranges:
          description: >-
            Rising bounds of a number or date. It counts below, between and above them. All ranges
            come back in order, even if they are empty. A row counts once in each range in which it
            has a value.
          type: array
          minItems: 1
          maxItems: 1000
          items: {$ref: '#/components/schemas/Value'}
        prefix: {description: Counts only the values of a keyword that start with this., type: string}
        count: {description: Groups are those of group_by., type: string, enum: [rows, groups], default: rows}
        name: {description: Its key in the answer. By default the field's., type: string, maxLength: 64}

    Filter:
      description: >-
        Conditions on one field, all of which must hold, or else just one of any, all and not. Those
        nest at most 5 deep, and each of a search's filter, scope and boost has at most 64 filters
        in all. Booleans have no ranges, and an empty `any` passes nothing.
      type: object
      additionalProperties: false
      minProperties: 1
      properties:
        field: {type: string}
        eq: {$ref: '#/components/schemas/Value'}
        in: {type: array, maxItems: 1024, items: {$ref: '#/components/schemas/Value'}}
        gt: {$ref: '#/components/schemas/Value'}
        gte: {$ref: '#/components/schemas/Value'}
        lt: {$ref: '#/components/schemas/Value'}
        lte: {$ref: '#/components/schemas/Value'}
        exists: {type: boolean}
        any: {description: At least one of these holds., type: array, maxItems: 64, items: {$ref: '#/components/schemas/Filter'}}
        all: {description: All of these hold., type: array, maxItems: 64, items: {$ref: '#/components/schemas/Filter'}}
        not: {$ref: '#/components/schemas/Filter'}

    Sort:
      description: >-
        Missing values come last in either order. In ascending order, false comes before true.
      type: object
      additionalProperties: false
      required: [field]
      properties:
        field: {description: 'A field, `id` (ascending only) or `_score` (descending only).', type: string}
        order: {description: 'By default asc, and desc for `_score`.', type: string, enum: [asc, desc]}

    VectorQuery:
      description: |
        The nearest matching rows by cosine similarity. Not with cursor or pin, and with sort only
        beside query or min_similarity.

        A segment's graph is used once it has from 1,000 to 6,400 matches, depending on the
        dimensions. Smaller and new segments are scanned exactly, as are those whose nearest rows
        mostly share vectors, and all segments under `group_by`. A row that a graph misses is on no
        page, since all pages of a version are cut from one order.

        Beside `query`, the rows that are within `min_similarity` are in the first tier too. The
        nearest 50 of them and the best 50 by words come first. Each scores 1 / (60 + its place)
        among the best 50 by words, plus the same among the nearest 50 that pass the filters. The
        query's other matches follow in their own order, and then the other near rows. Under a sort
        with `_score`, places by words are counted in that order, and under any other sort all
        scores are 0. If no tier has a row, the cosine of the nearest row that passes is rounded
        down to a tenth, and the passing rows that are at least that near match, but none under a
        `min_similarity` that was given.
      type: object
      additionalProperties: false
      required: [field, values]
      properties:
        field: {type: string}
        values: {type: array, maxItems: 4096, items: {type: number}}
        candidates:
          description: >-
            How many neighbours each index search keeps. More gives better recall. The default is
            128 divided by the number of shards, and at least 32.
          type: integer
          minimum: 0
          maximum: 10000
        min_similarity:
          description: >-
            The least cosine at which a row matches by its vector. Beside `query` it is 0.5 by
            default. Every row that passes the filters is compared, so the count is exact.
          type: number
          minimum: -1
          maximum: 1
        nearest:
          description: How many of the nearest rows a search with query fuses with the best by words. 0 stands for 50.
          type: integer
          minimum: 0
          maximum: 1000

    SearchResponse:
      type: object
      required: [version, through, total, hits, facets]
      properties:
        version:
          description: The one version that every shard was read at.
          $ref: '#/components/schemas/Count'
        through:
          description: The newest write in that version.
          $ref: '#/components/schemas/Count'
        total:
          description: The exact number of matches.
          $ref: '#/components/schemas/Count'
        hits: {type: array, items: {$ref: '#/components/schemas/Hit'}}
        facets:
          description: Each facet's values, by falling count and then by value, or all its ranges in order.
          type: object
          additionalProperties: {type: array, items: {$ref: '#/components/schemas/FacetCount'}}
        cursor: {description: 'Asks for the next page, if there may be one.', type: string}
        explain: {type: array, items: {$ref: '#/components/schemas/ShardView'}}
        stats: {type: object, additionalProperties: {$ref: '#/components/schemas/Stats'}}
        matched:
          description: What the loosest of the matches has of the query.
          type: string
          enum: [all_words, with_typos, some_words]
        groups:
          description: With group_by, how many groups the matches make. It is left out past 100,000 values.
          $ref: '#/components/schemas/Count'

    MultiSearchResponse:
      type: object
      required: [version, through, results]
      properties:
        version: {$ref: '#/components/schemas/Count'}
        through: {$ref: '#/components/schemas/Count'}
        results: {description: In the order of the searches., type: array, items: {$ref: '#/components/schemas/SearchResponse'}}

    Stats:
      description: Both ends are null if no match has the field.
      type: object
      required: [min, max]
      properties:
        min: {$ref: '#/components/schemas/Bound'}
        max: {$ref: '#/components/schemas/Bound'}

    Hit:
      type: object
      required: [id, score, row]
      properties:
        id: {type: string}
        score:
          description: >-
            A query's scores use the version's summary of word counts, in which new words count as
            rare. That is rebuilt when an analyzer changes, the rows grow or shrink by a twentieth,
            or half are rewritten. In between, a write changes another row's score only by changing
            the tier that the query ends at.
          type: number
        row: {type: object, additionalProperties: true}
        highlight:
          description: Each field as escaped HTML, with the matched words in `<mark>`.
          type: object
          additionalProperties: {oneOf: [{type: string}, {type: array, items: {type: string}}]}

    FacetCount:
      type: object
      required: [value, count]
      properties:
        value:
          description: >-
            For a range, a label such as `10..50`. A date is in UTC, unless only an offset keeps its
            year within four digits.
          $ref: '#/components/schemas/Value'
        count: {$ref: '#/components/schemas/Count'}
        gte:
          description: Where a range starts, unless it is the first.
          $ref: '#/components/schemas/Value'
        lt:
          description: Where a range ends, unless it is the last.
          $ref: '#/components/schemas/Value'

    VersionListing:
      type: object
      required: [version, through, shards]
      properties:
        version: {$ref: '#/components/schemas/Count'}
        through: {$ref: '#/components/schemas/Count'}
        shards: {type: array, items: {$ref: '#/components/schemas/ShardView'}}

    ShardView:
      type: object
      required: [shard, segments]
      properties:
        shard: {type: integer}
        node: {description: 'The node that served it, in explain.', type: string}
        segments: {type: array, items: {$ref: '#/components/schemas/SegmentView'}}

    SegmentView:
      type: object
      required: [id, change, origin, object, shards, rows, bytes, indexes]
      properties:
        id: {$ref: '#/components/schemas/Count'}
        change:
          description: >-
            The change that added it. In an opaque collection, its place in its shard's order,
            which a compaction's outputs take from its inputs.
          $ref: '#/components/schemas/Count'
        origin: {type: string, enum: [seal, fold, gather, compact]}
        object: {type: string}
        shards: {$ref: '#/components/schemas/Shards'}
        rows:
          description: All its rows, of any shard, with hidden rows and deletes.
          $ref: '#/components/schemas/Count'
        bytes: {$ref: '#/components/schemas/Count'}
        indexes: {type: array, items: {$ref: '#/components/schemas/IndexView'}}

    IndexView:
      type: object
      required: [field, object, settings, bytes]
      properties:
        field: {type: string}
        object: {type: string}
        settings: {$ref: '#/components/schemas/IndexSettings'}
        bytes: {$ref: '#/components/schemas/Count'}

    # Defining collections

    CreateRequest:
      type: object
      additionalProperties: false
      description: It has either fields, or the name of an engine of your own.
      properties:
        engine:
          description: An engine that the nodes run. The collection's files are then opaque.
          $ref: '#/components/schemas/CollectionName'
        settings: {description: Any JSON of up to 16 KiB that only that engine reads.}
        shards: {type: integer, minimum: 1, maximum: 256, default: 16}
        copies: {type: integer, minimum: 1, maximum: 16, default: 2}
        fields: {$ref: '#/components/schemas/Fields'}
        indexes: {type: object, additionalProperties: {$ref: '#/components/schemas/IndexRequest'}}
        cell:
          description: The cell to hold it, if not the one with most room.
          $ref: '#/components/schemas/CellName'
        residency:
          description: If left out, `memory` for a new collection, and no change for one that exists.
          $ref: '#/components/schemas/Residency'
        expected_bytes:
          description: How large one copy is expected to grow, to guide its first placement.
          $ref: '#/components/schemas/Count'

    Fields:
      type: object
      maxProperties: 128
      propertyNames: {pattern: '^\p{L}[\p{L}\p{M}\p{N}_.-]{0,63}$', not: {const: id}}
      additionalProperties:
        oneOf:
          - {$ref: '#/components/schemas/FieldType'}
          - {$ref: '#/components/schemas/Field'}

    Field:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {$ref: '#/components/schemas/FieldType'}
        dimensions: {description: Required for a vector., type: integer, minimum: 1, maximum: 4096}
        quantize:
          description: |
            Rounds a vector field's values, and its searches' targets, to 8 bits a dimension.

            There are 127 equal steps on either side of zero, up to the vector's largest component,
            so a model that gives every vector one very large component loses more. Hits return the
            rounded vectors, and scores are their cosines. To quantize an existing field, change it
            in a draft.
          type: string
          enum: [int8]

    FieldType:
      description: >-
        A `long` is a 64-bit whole number, and a `double` is a finite number. A `date` is ISO 8601,
        and is compared to the microsecond. A `vector` is an array of numbers that are not all zero.
      type: string
      enum: [text, keyword, long, double, boolean, date, vector]

    IndexRequest:
      description: A text field takes analyzer. A vector field takes m and ef_construction.
      type: object
      additionalProperties: false
      properties:
        analyzer:
          description: |
            Terms have at most 255 characters. Under `folded`, a part of a code finds the whole, as
            `450` finds `KXT450`, but a lone letter does not. A size is one word, so `12 x 12` does
            not find `12 x 16`, but `12x` finds both. Hiragana and katakana find each other.
            Chinese, Japanese, Korean, Thai, Lao, Khmer and Burmese match by pairs of neighbouring
            characters. Marks that make another letter, as in Russian `й`, are kept.

            `english_folded` and the other languages add a Snowball stemmer to `folded`. With them,
            a word that is typed without its accents may miss some forms. `english` is `standard`
            with a stemmer, and without stop words and `'s`.
          type: string
          default: folded
          enum: [folded, english_folded, danish, dutch, finnish, french, german, italian,
            norwegian, portuguese, russian, spanish, swedish, standard, english, whitespace]
        m: {type: integer, minimum: 2, maximum: 128, default: 16}
        ef_construction: {type: integer, minimum: 8, maximum: 1024, default: 100}

    IndexSettings:
      oneOf:
        - type: object
          required: [analyzer]
          properties:
            analyzer: {type: string}
            revision: {description: Left out for the first., type: integer}
        - type: object
          required: [m, ef_construction]
          properties: {m: {type: integer}, ef_construction: {type: integer}}
        - type: object
          required: [opaque]
          properties: {opaque: {description: Any JSON that only the collection's engine reads.}}

    SynonymsRequest:
      type: object
      additionalProperties: false
      required: [synonyms]
      properties:
        synonyms:
          description: >-
            Groups of words or phrases, of which a query for one finds all. At most 50,000
            characters in all. A phrase must be typed in order, and be in one field. `text` ignores
            synonyms.
          type: array
          items: {type: array, minItems: 2, maxItems: 32, items: {type: string, maxLength: 128}}

    CopiesRequest:
      type: object
      additionalProperties: false
      required: [copies]
      properties:
        copies: {type: integer, minimum: 1, maximum: 16}

    Residency:
      description: >-
        An `on_demand` collection sleeps when its memory is wanted, and wakes at the next search. A
        `memory` one is always loaded.
      type: string
      enum: [memory, on_demand]

    ResidencyRequest:
      type: object
      additionalProperties: false
      required: [residency]
      properties:
        residency: {$ref: '#/components/schemas/Residency'}

    QuotaRequest:
      type: object
      additionalProperties: false
      required: [bytes]
      properties:
        bytes: {type: [integer, 'null'], minimum: 1, description: Null removes the bound.}
      examples: [{bytes: 4194304}]

    # Changes from your own pipeline

    Saved:
      type: object
      required: [change]
      properties:
        change:
          description: Pass it as min_change to read your write.
          $ref: '#/components/schemas/Count'
        duplicate:
          type: boolean
          description: The write was at or below its source's position. The change is the collection's newest.

    BuildRules:
      type: object
      required: [spec, upload_epoch, max_segment_bytes, max_spanning_bytes]
      properties:
        spec: {$ref: '#/components/schemas/CollectionSpec'}
        upload_epoch:
          description: Goes into the name of each uploaded file.
          $ref: '#/components/schemas/Count'
        max_segment_bytes: {$ref: '#/components/schemas/Count'}
        max_spanning_bytes:
          description: A larger batch is split by shard.
          $ref: '#/components/schemas/Count'
        edits:
          description: Present while a segment of current has patches or revisions that are not settled.
          type: boolean
        skipped_epochs:
          description: The upload epochs that restores have jumped over. Revisions are dated without them. It is negative for a collection that was restored from an older cluster.
          type: integer
          format: int64
        keeps_deletes:
          description: Present while a draft needs each delete, also of a row that its batch writes again. A draft may begin before a seal is posted, so a pipeline should always keep them.
          type: boolean
        unlimited_rows:
          description: Present once a patch applies however long its row becomes, which is from feature level 3 on.
          type: boolean

    CollectionSpec:
      type: object
      required: [name, id, shards, copies, fields, indexes]
      properties:
        edition: {type: integer, description: The publish or rollback that last replaced all its rows.}
        name: {$ref: '#/components/schemas/CollectionOrDraftName'}
        id: {$ref: '#/components/schemas/Count'}
        shards: {type: integer}
        copies: {type: integer}
        fields:
          type: array
          items:
            type: object
            required: [name, type, dimensions]
            properties:
              name: {type: string}
              type: {$ref: '#/components/schemas/FieldType'}
              dimensions: {type: integer}
              quantize: {type: string, enum: [int8]}
        indexes: {type: object, additionalProperties: {$ref: '#/components/schemas/IndexSettings'}}
        engine:
          description: The engine that builds and reads its objects, or null until that is known.
          type: [string, 'null']
        lost:
          description: Ranges of change numbers that a restore has skipped.
          type: array
          items:
            type: object
            required: [after, through]
            properties:
              after: {$ref: '#/components/schemas/Count'}
              through: {$ref: '#/components/schemas/Count'}

    Version:
      type: object
      required: [number, through, views, pieces]
      properties:
        number: {$ref: '#/components/schemas/Count'}
        through: {$ref: '#/components/schemas/Count'}
        views:
          description: For each shard, the version that last changed it.
          type: array
          items: {$ref: '#/components/schemas/Count'}
        pieces: {type: array, items: {$ref: '#/components/schemas/Piece'}}

    Piece:
      description: A segment, and the shards that still read it.
      type: object
      required: [segment, shards]
      properties:
        shards: {$ref: '#/components/schemas/Shards'}
        segment:
          type: object
          required: [id, change, origin, content]
          properties:
            id: {$ref: '#/components/schemas/Count'}
            change: {$ref: '#/components/schemas/Count'}
            origin: {type: string, enum: [seal, fold, gather, compact]}
            content: {$ref: '#/components/schemas/Content'}

    ChangeRequest:
      type: object
      required: [collection_id, change]
      properties:
        collection_id:
          description: From the build rules.
          $ref: '#/components/schemas/Count'
        change:
          oneOf:
            - {$ref: '#/components/schemas/Seal'}
            - {$ref: '#/components/schemas/Compact'}
            - {$ref: '#/components/schemas/Swap'}
            - {$ref: '#/components/schemas/Withdraw'}

    Seal:
      type: object
      description: All of it enters one version. Only an opaque collection takes `remove` and `reindex`.
      required: [type]
      properties:
        type: {const: seal}
        segments: {type: array, items: {$ref: '#/components/schemas/Content'}}
        remove: {description: The ids of the segments that go., type: array, items: {$ref: '#/components/schemas/Count'}}
        reindex: {type: array, items: {$ref: '#/components/schemas/Reindex'}}

    Reindex:
      type: object
      required: [segment]
      properties:
        segment: {$ref: '#/components/schemas/Count'}
        add: {description: Each takes the place of any index of its name., type: array, items: {$ref: '#/components/schemas/Index'}}
        remove: {description: The names of the indexes that go., type: array, items: {type: string}}

    Withdraw:
      type: object
      description: |
        Takes back all of an opaque collection's seal that is not yet served.

        What the seal would have removed stays. It gets 409 while a later seal names a segment that
        this one adds or reindexes. Of the seals that a draft began with, it can withdraw only those
        that were waiting and have no `remove` or `reindex`.
      required: [type, seal]
      properties:
        type: {const: withdraw}
        seal: {$ref: '#/components/schemas/Count'}

    Compact:
      type: object
      required: [type, inputs, outputs]
      properties:
        type: {const: compact}
        inputs:
          type: array
          items:
            type: object
            required: [segment, shards]
            properties:
              segment: {$ref: '#/components/schemas/Count'}
              shards: {$ref: '#/components/schemas/Shards'}
        outputs: {type: array, items: {$ref: '#/components/schemas/Content'}}
        gather:
          description: >-
            Have small outputs merged again.
          type: boolean

    Swap:
      type: object
      required: [type, segment, index]
      properties:
        type: {const: swap}
        segment: {$ref: '#/components/schemas/Count'}
        index: {$ref: '#/components/schemas/Index'}

    Content:
      type: object
      description: In an opaque collection it needs only one shard and rows.
      required: [shards, rows]
      properties:
        shards: {$ref: '#/components/schemas/Shards'}
        row_count: {description: Deletes included., type: integer}
        delete_count: {type: integer}
        edit_count: {description: Patches and writes with a revision or a condition., type: integer}
        no_settled_revisions: {description: True if it is known that no row but an edit has a revision., type: boolean}
        patch_bytes: {description: 'About what the values of its patches and conditional writes take once they are rows, or 0 if it has none. Give it only if `large_rows` leaves out no row. Without it, patches are given room for the worst case.', type: integer}
        patches:
          description: Present if it has nothing but patches that name no text or vector field. Without it, those are given room as whole rows.
          type: object
          required: [layer_bytes, pruned, revised]
          properties: {layer_bytes: {type: integer}, pruned: {type: boolean}, revised: {type: boolean}}
        large_rows:
          description: Its rows of 8 KiB or more, or of twice its average and at least 64 bytes, by the power of two that their size has reached. A keyword that they share counts once. A patch is given room by them.
          type: array
          items:
            type: object
            required: [band, rows, bytes]
            properties: {band: {type: integer}, rows: {type: integer}, bytes: {type: integer}}
        rows: {$ref: '#/components/schemas/StoredObject'}
        indexes: {type: array, items: {$ref: '#/components/schemas/Index'}}
        metadata: {$ref: '#/components/schemas/Metadata'}

    Metadata:
      description: In an opaque collection, any JSON of up to 1 KiB. The engine gets it in each `open`.

    Index:
      type: object
      required: [field, settings, object]
      properties:
        field: {type: string}
        settings: {$ref: '#/components/schemas/IndexSettings'}
        object: {$ref: '#/components/schemas/StoredObject'}
        metadata: {$ref: '#/components/schemas/Metadata'}

    StoredObject:
      type: object
      required: [file, offset, length, crc32c]
      properties:
        file: {type: string}
        offset: {$ref: '#/components/schemas/Count'}
        length: {$ref: '#/components/schemas/Count'}
        crc32c: {description: As a signed number., type: integer, format: int32}
        charge:
          description: In an opaque collection, the bytes of memory that it takes once loaded, its file included.
          $ref: '#/components/schemas/Count'
        logged:
          description: Its bytes in base64, while it is in the catalog's log and has no file.
          type: string

    # Status

    CollectionList:
      type: object
      required: [collections]
      properties:
        collections: {type: array, items: {$ref: '#/components/schemas/CollectionSummary'}}
        unreachable: {$ref: '#/components/schemas/Unreachable'}
        cursor: {type: string, description: Asks for the next page. The last has none.}

    UsageList:
      type: object
      required: [collections]
      properties:
        collections: {type: array, items: {$ref: '#/components/schemas/CollectionUsage'}}
        unreachable: {$ref: '#/components/schemas/Unreachable'}
        cursor: {type: string, description: Asks for the next page. The last has none.}

    CollectionUsage:
      type: object
      description: >-
        Of a collection and its drafts. The counts are totals since its creation, which outlast
        restarts and failovers. The sizes are those of the moment.
      required: [name, id, searches, writes, written_rows, cpu_micros, memory_bytes, store_bytes]
      properties:
        name: {type: string}
        id: {type: integer, description: The counts begin again with each new id.}
        searches: {type: integer, description: Those that were answered. It lags by up to 5 s.}
        writes: {type: integer, description: Those that were saved. A repeat does not count.}
        written_rows: {type: integer, description: The lines of those writes.}
        cpu_micros: {type: integer, description: What the built-in engine's searches took on query nodes.}
        memory_bytes: {type: integer, description: The current version on all copies that are up.}
        store_bytes: {type: integer, description: The objects that it and its checkpoints need.}
        cell: {type: string}

    Problem:
      type: object
      required: [kind, subject, message, remedy]
      properties:
        kind:
          type: string
          enum:
            [cell_down, no_worker, writes_failing, no_room, over_quota, blocked, backlog,
             writes_unanswered, coordinator_down, node_down, jobs_failing, archive_lagging, warning,
             copy_missing, lagging, slow_freshness]
          description: Later releases may add kinds. Treat one that you do not know as a warning.
        subject: {type: string, description: "The collection, process or cell that it is about, or empty."}
        message: {type: string}
        remedy: {type: string, description: What would help.}

    CollectionSummary:
      type: object
      required:
        [name, shards, copies, current, next, saved, state, blocked, lag_ms, segments, bytes,
         problems, recent_freshness]
      properties:
        name: {$ref: '#/components/schemas/CollectionOrDraftName'}
        cell:
          description: Absent in a cluster of one cell.
          $ref: '#/components/schemas/CellName'
        shards: {type: integer}
        copies: {type: integer}
        current: {$ref: '#/components/schemas/Target'}
        next: {oneOf: [{$ref: '#/components/schemas/Target'}, {type: 'null'}]}
        saved:
          description: The newest write.
          $ref: '#/components/schemas/Count'
        state: {$ref: '#/components/schemas/State'}
        blocked: {oneOf: [{$ref: '#/components/schemas/Wait'}, {type: 'null'}]}
        lag_ms:
          description: How long the oldest write that is not yet in service has waited.
          $ref: '#/components/schemas/Count'
        segments: {type: integer}
        bytes:
          description: What one copy of current counts against the nodes' budgets.
          $ref: '#/components/schemas/Count'
        ignored_lines:
          description: The saved lines that had no effect, as far as its copies have counted them.
          type: integer
        residency: {$ref: '#/components/schemas/Residency'}
        quota_bytes:
          description: The most that writes may bring `bytes` to. Absent if there is no bound.
          $ref: '#/components/schemas/Count'
        problems:
          description: What is wrong with it, the most serious first.
          type: array
          items: {$ref: '#/components/schemas/Problem'}
        recent_freshness: {$ref: '#/components/schemas/RecentFreshness'}

    CollectionStatus:
      type: object
      required:
        [name, shards, copies, current, next, saved, state, blocked, lag_ms, segments, bytes, id,
         fields, indexes, waits, retained, outdated_indexes, placement, entries, problems,
         ignored_lines, tail_rows]
      properties:
        name: {$ref: '#/components/schemas/CollectionOrDraftName'}
        cell:
          description: Absent in a cluster of one cell.
          $ref: '#/components/schemas/CellName'
        shards: {type: integer}
        copies: {type: integer}
        current: {$ref: '#/components/schemas/Target'}
        next: {oneOf: [{$ref: '#/components/schemas/Target'}, {type: 'null'}]}
        saved:
          description: The newest write.
          $ref: '#/components/schemas/Count'
        state: {$ref: '#/components/schemas/State'}
        blocked: {oneOf: [{$ref: '#/components/schemas/Wait'}, {type: 'null'}]}
        lag_ms:
          description: How long the oldest write that is not yet in service has waited.
          $ref: '#/components/schemas/Count'
        sources:
          type: object
          description: The saved position of each stream.
          additionalProperties: {$ref: '#/components/schemas/Position'}
        source_history:
          type: object
          required: [id, marks]
          properties:
            id:
              description: It changes whenever the rows may have gone back.
              $ref: '#/components/schemas/Position'
            marks:
              type: object
              description: The mark of each saved position that came with one.
              additionalProperties: {$ref: '#/components/schemas/Position'}
            furthest:
              type: object
              description: >-
                How far each stream had come that a rollback or a publish moved back. Absent if the
                collection cannot say.
              additionalProperties: {$ref: '#/components/schemas/Position'}
        rows:
          description: >-
            The exact count at current. Absent while some shard has no copy that serves it, or while
            a draft is being filled.
          $ref: '#/components/schemas/Count'
        tail_rows:
          description: The rows, patches and deletes of small writes that are in no segment yet.
          $ref: '#/components/schemas/Count'
        segments: {type: integer}
        bytes:
          description: What one copy of current counts against the nodes' budgets.
          $ref: '#/components/schemas/Count'
        ignored_lines:
          description: >-
            The saved lines that had no effect, as far as its copies have counted them. It can miss
            a line that a whole row replaces at once, and can fall when the coordinators' leader
            changes.
          type: integer
        residency: {$ref: '#/components/schemas/Residency'}
        quota_bytes:
          description: The most that writes may bring `bytes` to. Absent if there is no bound.
          $ref: '#/components/schemas/Count'
        problems:
          description: What is wrong with it, the most serious first.
          type: array
          items: {$ref: '#/components/schemas/Problem'}
        id:
          description: Tells it from a dropped collection of the same name.
          $ref: '#/components/schemas/Count'
        fields: {$ref: '#/components/schemas/Fields'}
        indexes: {type: object, additionalProperties: {$ref: '#/components/schemas/IndexSettings'}}
        waits:
          description: Everything that promotion or freeing waits for, the most serious first.
          type: array
          items: {$ref: '#/components/schemas/Wait'}
        retained:
          description: The versions that some entry may still read, with current and next.
          type: array
          items: {$ref: '#/components/schemas/Count'}
        outdated_indexes:
          description: How many indexes of current lack the wanted settings.
          $ref: '#/components/schemas/Count'
        placement: {type: array, items: {$ref: '#/components/schemas/CopyStatus'}}
        entries:
          description: The URLs of the nodes that have a copy and are ready, or if none is, of those that are up.
          type: array
          items: {type: string}
        recent_freshness: {$ref: '#/components/schemas/RecentFreshness'}

    RecentFreshness:
      description: >-
        The time from a write's arrival until every entry could answer with it, for the seals that
        came into service in the last minute. With none, all are 0. Several cells have the
        percentiles of the worst.
      type: object
      required: [seals, p50_ms, p99_ms, max_ms]
      properties:
        seals: {$ref: '#/components/schemas/Count'}
        p50_ms: {type: number}
        p99_ms: {type: number}
        max_ms: {type: number}

    ChangeTrace:
      type: object
      required: [collection, change, served, total_ms, age_ms, bytes, stages]
      properties:
        collection: {$ref: '#/components/schemas/CollectionOrDraftName'}
        change: {$ref: '#/components/schemas/Count'}
        served:
          description: False while some entry cannot answer with it. It is then in its last stage.
          type: boolean
        total_ms:
          description: From the arrival of its oldest write until every entry could answer with it.
          type: number
        age_ms:
          description: How long ago that write arrived.
          $ref: '#/components/schemas/Count'
        bytes:
          description: The length of that write's rows, or 0 if it is not known.
          $ref: '#/components/schemas/Count'
        stages:
          description: Those of the critical path, in order. They add up to total_ms.
          type: array
          items:
            type: object
            required: [stage, process, ms, meaning]
            properties:
              stage:
                type: string
                enum:
                  [receive, retry, network, wait, rules, parse, build, upload, queue, commit, behind,
                   room, load, open, offer]
              process: {type: string}
              ms: {type: number}
              meaning:
                description: What the time went to, in words that may change.
                type: string

    SlowChanges:
      type: object
      required: [changes]
      properties:
        changes:
          description: Up to 50, the slowest first, with those that are not served yet.
          type: array
          items: {$ref: '#/components/schemas/ChangeTrace'}

    Target:
      type: object
      required: [version, through]
      properties:
        version: {$ref: '#/components/schemas/Count'}
        through:
          description: The newest write that it holds.
          $ref: '#/components/schemas/Count'

    State:
      description: >-
        Settled means that nothing is left to build, load or free. Asleep means the same of an
        on-demand collection that no node holds, once it has no `waits`.
      type: string
      enum: [settled, rolling, blocked, asleep]

    Wait:
      type: object
      required: [cause, message, remedy, shard, node, object, bytes, waiting_ms]
      properties:
        cause:
          type: string
          enum:
            [memory, no_copy, object_lost, load_stalled, no_worker, loading, building, moving, pin,
             freeing, failed_free]
        message: {type: string}
        remedy: {type: string}
        shard: {type: [integer, 'null']}
        node: {type: [string, 'null']}
        object: {type: [string, 'null']}
        bytes:
          description: Missing, for a lack of memory. Otherwise still to load or free.
          $ref: '#/components/schemas/Count'
        waiting_ms: {$ref: '#/components/schemas/Count'}
        permanent:
          description: Present if no retry will end it, as for a row that does not fit a draft.
          type: boolean

    CopyStatus:
      type: object
      required: [node, shards, state, readable, leads]
      properties:
        node: {type: string}
        shards: {$ref: '#/components/schemas/Shards'}
        state: {type: string, enum: [in_sync, catching_up, moving, leaving, down]}
        readable:
          description: The newest of current and next that it can serve, or 0.
          $ref: '#/components/schemas/Count'
        leads:
          description: >-
            The shards that it is the leader of, written like `shards`, or empty for none. Promotion
            waits for each shard's leader.
          type: string

    NodeList:
      type: object
      required: [nodes]
      properties:
        nodes: {type: array, items: {$ref: '#/components/schemas/NodeStatus'}}
        unreachable: {$ref: '#/components/schemas/Unreachable'}

    NodeStatus:
      type: object
      required:
        [id, url, machine, zone, up, draining, safe_to_stop, budget_bytes, reserve_bytes,
         resident_bytes, current_bytes, next_bytes, staged_bytes, superseded_bytes, failed_frees,
         failed_free_bytes, copies, load]
      properties:
        id: {type: string}
        cell:
          description: Absent in a cluster of one cell.
          $ref: '#/components/schemas/CellName'
        url: {type: string}
        machine: {type: string}
        zone: {type: string}
        up: {type: boolean}
        draining: {type: boolean}
        safe_to_stop:
          description: >-
            Whether every shard that it holds has an in-sync copy on another node, which must also
            have warmed up if this one is serving searches, and be able to take them over within
            80% of its cores.
          type: boolean
        budget_bytes: {$ref: '#/components/schemas/Count'}
        reserve_bytes:
          description: The part of the budget that growth may not use.
          $ref: '#/components/schemas/Count'
        resident_bytes:
          description: The sum of current, next, staged and superseded.
          $ref: '#/components/schemas/Count'
        current_bytes: {$ref: '#/components/schemas/Count'}
        next_bytes: {$ref: '#/components/schemas/Count'}
        staged_bytes: {$ref: '#/components/schemas/Count'}
        superseded_bytes: {$ref: '#/components/schemas/Count'}
        failed_frees:
          description: The objects whose last free failed.
          $ref: '#/components/schemas/Count'
        failed_free_bytes: {$ref: '#/components/schemas/Count'}
        copies: {type: integer}
        load: {description: "The share of the cores it really gets that searches ask for, with those that wait or are refused. Over 1 it is overloaded.", type: number}

    Coordinators:
      type: array
      items:
        type: object
        required: [id, address, up]
        properties:
          id: {type: string}
          address: {type: string}
          up: {type: boolean}

    CellStatus:
      type: object
      required: [name, leader, term, coordinators, nodes_up, nodes_down, workers, collections]
      properties:
        name: {$ref: '#/components/schemas/CellName'}
        leader: {type: string}
        term: {$ref: '#/components/schemas/Count'}
        coordinators: {$ref: '#/components/schemas/Coordinators'}
        nodes_up: {type: integer}
        nodes_down: {type: integer}
        workers: {type: integer}
        collections: {type: integer}

    DropRequest:
      type: object
      additionalProperties: false
      properties:
        discard_changes:
          type: boolean
          default: false
          description: >-
            With cells, a drop keeps a checkpoint of the collection for a day. This keeps none,
            and frees its files at once.

    ForgetCellRequest:
      type: object
      additionalProperties: false
      properties:
        assume_stopped:
          type: boolean
          default: false
          description: >-
            Your word that the cell is stopped for good, without which the call gets 409.
            `tidemark forget-cell --old-store` gives it once it has evicted the cell.

    CellAbsence:
      type: object
      properties:
        cluster:
          type: string
          description: >-
            The id by which the cell's store knows it, unless the first cell has only heard of it.

    CellList:
      type: object
      required: [cells]
      properties:
        cells: {type: array, items: {$ref: '#/components/schemas/CellName'}}

    Unreachable:
      description: The cells that this answer lacks. Absent if there are none.
      type: array
      items:
        type: object
        required: [cell, message]
        properties:
          cell: {$ref: '#/components/schemas/CellName'}
          message: {type: string}

    UpgradeStatus:
      description: With several cells, each id follows its cell's name and a slash.
      type: object
      required: [level, newest_level, waiting_for, processes]
      properties:
        level: {type: integer, description: "The cluster's feature level, or its cells' lowest."}
        newest_level: {type: integer, description: The highest that any running process supports.}
        waiting_for:
          description: The processes that do not support a newer level, or are absent.
          type: array
          items: {type: string}
        processes:
          description: The coordinators, query nodes and running workers. An absent one has only its id.
          type: array
          items:
            type: object
            required: [id]
            properties:
              id: {type: string}
              address: {type: string, description: Where other processes reach it.}
              incarnation: {type: string, description: It differs for every start of the process.}
              ready: {type: boolean, description: Whether its `/readyz` passed about a second ago.}
              release: {type: string}
              levels:
                type: object
                required: [lowest, highest]
                properties:
                  lowest: {type: integer}
                  highest: {type: integer}

    ClusterStatus:
      description: >-
        With several cells the counts are sums, and the coordinators are those of the first cell
        that answered.
      type: object
      required:
        [leader, term, coordinators, nodes_up, nodes_down, workers, collections, rolling, blocked,
         freshness, recent_freshness, health, feature_level, newest_feature_level, archive_lag_ms]
      properties:
        leader: {type: string}
        term: {$ref: '#/components/schemas/Count'}
        coordinators: {$ref: '#/components/schemas/Coordinators'}
        nodes_up: {type: integer}
        nodes_down: {type: integer}
        workers: {type: integer}
        collections: {type: integer}
        rolling: {type: integer}
        blocked: {type: integer}
        crowded:
          type: integer
          description: >-
            Collections with a shard whose copies share a machine or a zone, although the cluster
            has others.
        cells:
          description: Those that answered. Absent in a cluster of one cell.
          type: array
          items: {$ref: '#/components/schemas/CellStatus'}
        health:
          description: All that is wrong with the cluster.
          type: object
          required: [counts, problems]
          properties:
            counts:
              description: How many problems there are, of each kind that has any.
              type: object
              additionalProperties: {type: integer}
            problems:
              description: The first ten of each kind, the most serious kind first.
              type: array
              items: {$ref: '#/components/schemas/Problem'}
        feature_level: {type: integer, description: "The cluster's feature level, or its cells' lowest."}
        newest_feature_level:
          type: integer
          description: Above `feature_level` while an upgrade has yet to be finalized.
        archive_lag_ms:
          type: integer
          description: The age of the oldest change that the archive in the store lacks, in any cell.
        releases:
          description: >-
            The ids of the running processes, by their release. With several cells, each id follows
            its cell's name and a slash.
          type: object
          additionalProperties: {type: array, items: {type: string}}
        warnings:
          description: What needs an operator, each beginning with a process's id. Absent if nothing does.
          type: array
          items: {type: string}
        unreachable: {$ref: '#/components/schemas/Unreachable'}
        recent_freshness: {$ref: '#/components/schemas/RecentFreshness'}
        freshness:
          description: >-
            A histogram of the time from saving a seal until it was in current, since the term
            began. The buckets end at 5, 10, 25, 50, 100, 250 and 500 ms, 1, 2.5, 5, 30 and 120 s,
            and never.
          type: object
          required: [counts, sum_ms]
          properties:
            counts: {type: array, items: {$ref: '#/components/schemas/Count'}}
            sum_ms: {$ref: '#/components/schemas/Count'}

    Probe:
      type: object
      required: [status]
      properties:
        status: {type: string}

    # Shared

    Error:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message, retryable]
          properties:
            code:
              description: |
                The status and meaning of each code:

                - `bad_request` (400), `not_found` (404), `method_not_allowed` (405), `too_large`
                  (413): the message says what is wrong with the request.
                - `unauthenticated` (401), `forbidden` (403): the token is missing, unknown, or not
                  allowed this call.
                - `conflict` (409): a key was reused or fenced, the definition differs, a source's
                  `after` or a publish's condition does not hold, or `min_change` names a write that
                  a restore lost.
                - `cursor_expired` (410): start again from the first page.
                - `forgotten` (410): the write's numbered key is too low, and it may or may not have
                  been saved. Go on under a new writer's name.
                - `stale_token` (412): no attempt has taken effect in the collection that now has
                  the name, or ever will. Send the call with the same key and the error's
                  `write_token`.
                - `expired_token` (412): take the new token only if no other attempt carried the old
                  one. Otherwise the outcome is unknown.
                - `wrong_cluster` (421): the request's Tidemark-Cluster is not this node's.
                - `overloaded`, `backlog`, `over_quota` (429): a queue is full, too many writes
                  wait, or the quota is reached.
                - `internal` (500): a bug, whose cause is in the node's log.
                - `behind` (503): the node has not reached `min_version` or `min_change`, or a draft
                  is still being filled.
                - `no_room` (503): the nodes lack memory.
                - `not_leader`, `view_not_held`, `timeout`, `unavailable` (503): a process has
                  failed or is slow.
                - `duplicate`, `fenced`, `log_full`: these pass only between the cluster's own
                  processes.
              type: string
              enum:
                [bad_request, unauthenticated, forbidden, not_found, method_not_allowed, conflict,
                 duplicate, cursor_expired, forgotten, stale_token, expired_token, fenced, too_large,
                 wrong_cluster, overloaded, backlog, over_quota, log_full, internal, no_room,
                 not_leader, behind, view_not_held, timeout, unavailable]
            message: {type: string}
            retryable: {type: boolean}
            write_token:
              description: With `stale_token` and `expired_token`, a fresh write token.
              type: string

    CollectionName: {type: string, pattern: '^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}$'}
    CollectionOrDraftName: {type: string, description: 'A draft is named like shop/nightly.'}
    CellName: {$ref: '#/components/schemas/CollectionName'}
    Count: {type: integer, format: int64, minimum: 0}
    Empty: {type: object, maxProperties: 0}
    Shards: {description: Shard numbers and ranges., type: string, examples: ['0-15,20']}
    Value: {type: [string, number, boolean]}
    Bound: {type: [number, string, 'null']}
    Position: {type: integer, format: int64}
    DraftRequest:
      type: object
      additionalProperties: false
      required: [from]
      properties:
        from: {enum: [empty, current]}
        follow: {type: boolean, description: Whether its searches show later writes to the collection. A publish keeps them either way.}
        shards: {$ref: '#/components/schemas/CreateRequest/properties/shards'}
        fields: {$ref: '#/components/schemas/CreateRequest/properties/fields'}
        expect_fields:
          $ref: '#/components/schemas/CreateRequest/properties/fields'
          description: The collection's fields from which you worked `fields` out. If it now has others, the call gets 409.
        indexes: {$ref: '#/components/schemas/CreateRequest/properties/indexes'}
      examples: [{from: current, follow: true, shards: 64}]
    DraftList:
      type: object
      required: [drafts]
      properties:
        drafts: {type: array, items: {$ref: '#/components/schemas/CollectionSummary'}}
    PublishRequest:
      type: object
      additionalProperties: false
      properties:
        expect_saved: {type: integer, description: The change that must be the draft's newest write.}
        min_rows_share:
          description: >-
            The least share of the collection's rows that the draft must have. The default is 0.9,
            and 0.5 for a collection of under 100 rows. In an opaque collection it compares bytes.
          type: number
          minimum: 0
        discard_changes:
          description: |
            Drop what the collection acknowledged after the draft began.

            A draft that follows keeps the fields and index settings that it has taken, and if it is
            from `current`, the writes too. The revisions from before the draft began stay, unless
            the store has lost the collection's files.

            A draft from `current` that a write has blocked stops following for good, even if this
            publish is refused. It keeps all its own writes, and the collection's up to some point
            before that write, with the stream positions of that point.
          type: boolean
        discard_revisions:
          description: >-
            Leave out the revisions that the collection had when the draft began. The draft's own stay,
            and so do those that the collection's later writes name or its later deletes leave, unless
            `discard_changes` drops those writes. A draft from `current` gets 409, since its rows have
            the revisions themselves.
          type: boolean
      examples: [{expect_saved: 41}]
    Published:
      type: object
      description: The counts are exact. They are left out for an opaque collection, and may be for a repeated call or if the nodes were far behind the writes.
      required: [change]
      properties:
        change: {$ref: '#/components/schemas/Count'}
        rows_before: {type: integer, description: How many rows the collection had just before the publish.}
        rows: {type: integer, description: How many it had just after.}
    RollbackRequest:
      type: object
      additionalProperties: false
      required: [checkpoint]
      properties:
        checkpoint: {type: string}
      examples: [{checkpoint: monday}]
    CheckpointList:
      description: >-
        A checkpoint takes about 320 bytes of the coordinators' heap for each new object, and its
        recent small writes until a worker has stored them. All checkpoints may take an eighth of
        that heap. Past a quarter of that, workers move the small writes to the store, and past
        half, the rest is shared equally among the collections.
      type: object
      required: [checkpoints]
      properties:
        checkpoints:
          type: array
          description: Oldest first.
          items:
            type: object
            required: [name, through, shards, segments, bytes]
            properties:
              name: {type: string}
              through: {type: integer, description: The newest change whose rows it has.}
              shards: {type: integer}
              segments: {type: integer}
              bytes:
                description: >-
                  What one copy would take in memory, with any rows that were replaced and not yet
                  compacted.
                type: integer
              expires_in_ms: {type: [integer, 'null'], description: Null for one that is kept until it is deleted.}
