package io.domicile.testing.acceptance;

class UpgradeFifthReleaseIT extends UpgradeIT {
    UpgradeFifthReleaseIT() {
        super(Release.FIFTH);
    }
}
