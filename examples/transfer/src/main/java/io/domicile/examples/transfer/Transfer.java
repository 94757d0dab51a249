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
        if (amount <= 0) {
            throw new IllegalArgumentException("amount must be positive");
        }
    }

    static Transfer decodeValue(String id, String payer, Contents value) {
        String[] fields = value.decodeUtf8().split(" ", 2);
        return new Transfer(id, payer, fields[1], Long.parseLong(fields[0]));
    }

    Contents encodeValue() {
        return Contents.ofUtf8(amount + " " + payee);
    }
}
