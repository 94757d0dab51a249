package io.domicile.protocol;

/** Published limits, and the timing constants on which clients and nodes must agree. */
public final class Limits {
    public static final int MAX_CUSTOMER_ID_BYTES = 128;
    public static final int MAX_KEY_BYTES = 512;
    public static final int MAX_IDEMPOTENCY_KEY_BYTES = 255;
    public static final int KEY_DIGEST_BYTES = 16;
    public static final int MAX_VALUE_BYTES = 4 << 20;
    public static final int MAX_OPERATIONS = 128;

    /** The number of customers in one transaction. */
    public static final int MAX_PARTS = 8;

    /** Like {@link #MAX_TRANSACTION_BYTES}, for one part of a transaction across customers. */
    public static final int MAX_PART_BYTES = 1 << 20;

    /** After this time, a node asks the decider about a prepared part. A client doubles it for each retry that this causes. */
    public static final int MIN_INTENT_TIMEOUT_MILLIS = 500;

    public static final int MAX_INTENT_TIMEOUT_MILLIS = 4_000;

    /** The longest time by which a large transaction on a slow link postpones the timeout of its intents. */
    public static final int MAX_INTENT_EXTENSION_MILLIS = 40_000;

    public static final int MAX_DECISIONS_PER_REQUEST = 256;

    /** For so long, by its watermark, a customer remembers the counterparts of a transaction. */
    public static final long LINK_RETENTION_MILLIS = 24 * 3_600_000L;

    /** The same in commit times, with a margin for the fast clocks by which links expire. */
    public static final long MIN_LINK_LIFETIME_MICROS = LINK_RETENTION_MILLIS * 1_000 * 5 / 6;

    /** Bounds the value of any record, such as a stored result. It leaves room in an extent for its metadata. */
    public static final int MAX_STORED_VALUE_BYTES = 15 << 20;

    /** Bounds the keys and values of a transaction, and separately the values of its result. */
    public static final int MAX_TRANSACTION_BYTES = 8 << 20;

    /** One part of a restore has at most this many records, of {@link #MAX_TRANSACTION_BYTES}. */
    public static final int MAX_RESTORED_RECORDS = 10_000;

    /** The counterparts in one link of a restore. */
    public static final int MAX_RESTORE_COUNTERPARTS = 64;

    /** The idempotency keys of one {@code import_keys} request. */
    public static final int MAX_IMPORTED_KEYS = 500;

    public static final int MAX_SCAN_RECORDS = 10_000;

    /** A scan page ends with the record that reaches this size. */
    public static final int SCAN_PAGE_BYTES = 1 << 20;

    public static final int MAX_LISTED_CUSTOMERS = 100_000;

    /** Over HTTP, a node holds the whole page in memory. */
    public static final int MAX_HTTP_LISTED_CUSTOMERS = 10_000;

    public static final int MAX_LISTING_SLICES = 1_000_000;

    public static final int DEFAULT_FEED_RETENTION_SECONDS = 15 * 60;
    public static final int MAX_FEED_RETENTION_SECONDS = 7 * 24 * 3_600;

    /** A cursor has a time for each of its partitions, and must fit into a URL. */
    public static final int MAX_PARTITIONS_PER_FEED_RANGE = 256;

    /** The damaged customers that a position in the feed lists. A cursor must fit into the line of an HTTP request. */
    public static final int MAX_POSTPONED_SNAPSHOTS = 32;

    /** A backup agent that has not polled a shard for so long counts as down. */
    public static final long BACKUP_SILENCE_MILLIS = 5_000;

    /** Per jurisdiction, including retired agents, which every later receipt lists. */
    public static final int MAX_BACKUPS = 64;

    public static final int MAX_LISTED_MOVES = 1000;

    /** In the list of what a move waits for: its copy has not started, because too many others are running. */
    public static final String MOVE_QUEUE_NAME = "other moves";

    /** A jurisdiction keeps this many finished moves of a customer, with their receipts, and allows as many unfinished. */
    public static final int MAX_RETAINED_MOVES = 100;

    /** The number of idempotency keys that can request one move. The customer's header keeps the result of each. */
    public static final int MAX_KEYS_PER_MOVE = 32;

    /** Bounds an encoded request, so that a node can forward any valid one in a frame. */
    public static final int MAX_REQUEST_BYTES = MAX_TRANSACTION_BYTES + (1 << 20);

    /**
     * No customer has this epoch, so a command that expects it only asks for the current one, or for the result of the
     * same command without an epoch. It leaves its idempotency key unused.
     */
    public static final long QUERY_EPOCH = Long.MAX_VALUE;

    /** Bounds a frame on any connection. The largest entry holds a transaction and its stored result. */
    public static final int MAX_FRAME_BYTES = 24 << 20;

    /** Contents are sent only this long after the send time of a request that confirmed residence. */
    public static final long RESIDENCE_WINDOW_MILLIS = 2_000;

    /** How long a node waits until its confirmations of residence have expired, with a margin for clock drift. */
    public static final long RESIDENCE_EXPIRY_MILLIS = RESIDENCE_WINDOW_MILLIS * 11 / 10;

    /** A shard refuses a request that it could not start within this time. */
    public static final long MAX_SERVER_WAIT_MILLIS = 1_000;

    /** A shard refuses a request with a deadline that has waited this long for its turn. */
    public static final long MAX_QUEUE_DELAY_MILLIS = 1_000;

    /** A request id older than this, by the customer's watermark, is refused. */
    public static final long REQUEST_ID_RETENTION_MILLIS = 120_000;

    /** Bounds each attribute of a certificate's subject. RFC 5280 allows 64 characters in a name, and 128 in a locality. */
    public static final int MAX_SUBJECT_ATTRIBUTE_LENGTH = 128;

    /** With {@link #MAX_NODES}, it bounds a jurisdiction's map, which every handshake with a new client carries. */
    public static final int MAX_REVOKED_USERS = 10_000;

    /** Per jurisdiction, including removed nodes. */
    public static final int MAX_NODES = 5_000;

    /** All jurisdictions of a deployment together can be recovered this many times. */
    public static final int MAX_INCARNATION = 900;

    /** One order to recover a jurisdiction repeats at most this many erasures. */
    public static final int MAX_REPEATED_ERASURES = 1_000_000;

    public static final int MAX_HOLDS = 100;
    public static final int MAX_HOLD_NAME_BYTES = 128;

    /** 100 years. */
    public static final long MAX_TTL_SECONDS = 36_500L * 24 * 3_600;

    /** The end of the year 9999. */
    public static final long MAX_DEADLINE_MILLIS = 253_402_300_799_999L;

    /** The ranges of node ids suffice for this many. */
    public static final int MAX_JURISDICTIONS = 100;

    private Limits() {}
}
