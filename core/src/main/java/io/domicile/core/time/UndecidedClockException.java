package io.domicile.core.time;

/** A request needs the wall time while {@link MedianClock#isDecided} is false. It has had no effect. */
public final class UndecidedClockException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UndecidedClockException() {
        super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
}
