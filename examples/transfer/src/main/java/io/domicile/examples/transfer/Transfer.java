package io.domicile.examples.transfer;

import io.domicile.client.Contents;

/**
 * An order to transfer money.
 *
 * @param id chosen by the caller, and unique among the payer's transfers
 * @param payer a customer id
 * @param payee a customer id
 * @param amount in the currency's smallest unit
 */
public record Transfer(String id, String payer, String payee, long amount) {
    public Transfer {
        // With this limit, the record key of the credit is unambiguous and never too long.
        if (!id.matches("[A-Za-z0-9_.-]{1,64}")) {
            throw new IllegalArgumentException("id must be 1 to 64 of the characters A-Z a-z 0-9 _ . -");
        }
        if (payer.equals(payee)) {
            throw new IllegalArgumentException("payer and payee must differ");
        }
        if (amount <= 0) {
            throw new IllegalArgumentException("amount must be positive");
        }
    }

    static Transfer decodeValue(String reference, Contents value) {
        String[] names = reference.split("/", 2);
        String[] fields = value.decodeUtf8().split(" ", 2);
        return new Transfer(names[0], names[1], fields[1], Long.parseLong(fields[0]));
    }

    /** Returns a name that is unique among all transfers. */
    String getReference() {
        return id + "/" + payer;
    }

    Contents encodeValue() {
        return Contents.ofUtf8(amount + " " + payee);
    }
}
