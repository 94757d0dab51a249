package io.domicile.testing.acceptance;

class UpgradeFourthReleaseIT extends UpgradeIT {
    UpgradeFourthReleaseIT() {
        super(Release.FOURTH);
    }

    /** The peers and witnesses then have records of two disks of one node. */
    @Override
    void prepareDisks() {
        replaceDisk("br-2");
    }
}
